# What fills the tunnel

## The questions
[Three nodes collapsed](a-quarter-million.md#overload) on real machines, under a crowd that they survive on one machine with the toll. So the one-machine model lacks something, and a second model would be a second guess.

1. Which packets fill a node's tunnel in the collapse, and which keep it full afterwards? That takes the same three nodes, with a sample of their packets by kind.
2. Does 0.4.0 collapse there too, or is this a regression?
