# A new secret's lifetime ended the deleted one whose name it took

A model that tested `--keep-deleted 7d` put a secret, deleted it, and put the name again with a lifetime of a second. Seconds later the deleted value was gone.

The new secret holds the old values as hidden versions, so that a rollback can undo both writes. But a lifetime belongs to a whole record. The design had tested deleting and writing again, and lifetimes, but never both.

| Fix | Why not |
|---|---|
| Refuse a lifetime on such a name | A lock is put, deleted and put again |
| Make the expiry a delete | A correction of cluster time could not undo it, and no client's clock could veto it |
| Keep the deleted values in a second record | A stored value can't move between records |
| **Note in the record which versions it inherited** | Chosen |

An expired record now reads and is written as the deleted secret that it began with, and erasing it leaves that secret. A rollback to a time when the expired one was alive must not restore the older value, so it now passes over a version that was hidden then.
