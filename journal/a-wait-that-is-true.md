# Retry-After, and long jobs under a rate

A batch may take an app many seconds past its rate, and each refusal still said `Retry-After: 1`. Long reads failed on their second
page, and an import that was run again spent its write rate on names that were already there.

| How the wait reaches a client | Verdict |
|---|---|
| A new field of the error | Older clients could not decode it, and the agent is such a client |
| Forgive debt beyond a second | Large batches would escape the rate |
| **The message ends with it, and one function reads it back** | Every release decodes it, and people see it too |

Only later pages wait: a first refusal is the caller's to handle, but failing halfway would waste what was read.

`import` compares in pages before it writes. Writing first, and reading only after a refusal, would spare a new import its reads and their audit
records, but a second run would still make a write and a read for each name. It gives up only when nothing at all has succeeded for
20 s. It used to count that for each entry, so under a low rate an entry failed merely by waiting its turn.
