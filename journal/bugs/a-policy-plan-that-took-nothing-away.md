# A policy's plan never said what it would take away

A model that used `policy plan` left an app's `min_destroy_wait` and `keep_deleted` out of a file. Both would have fallen to their defaults, and the plan named neither. Nor did it name any lost right.

The planner collected each setting's losses, and then set the order's basis with a function that replaces the whole preview. Single orders call it first, so it had never mattered. The tests counted the changes that a signer sees, and never looked at the losses. It now sets only the basis.
