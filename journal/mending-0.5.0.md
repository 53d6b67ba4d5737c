# Mending 0.5.0: what the fixes broke, what they cost, and what is open
