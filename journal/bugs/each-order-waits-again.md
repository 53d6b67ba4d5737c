# Each order waits again

Disaster 9600630, with witnesses, did not end within its 90 s. It was not stuck: its last order had been signed, and needed a few seconds more. This is open.

Every disk had gone back to before both a change of admins and an accepted loss. A recovery names one obstacle at a time, and each `--accept-loss` first waits 15 s for more nodes, unless it agrees to a loss that was shown.

| From | Order | Then `status` asks for |
|---|---|---|
| 7 s | `--accept-loss`, by the admins that the disks know | The later admins, whom the witnesses know |
| 31 s | A plain one, by those | `--accept-loss` |
| 39 s | That | `--keep NODE` |
| 65 s | That | Agreement to the loss |
| 87 s | That | |

| Option | Why not |
|---|---|
| Give an order with `--keep` the short wait | It need not follow any other, and the long wait is what lets a restarting node be heard |
| Carry the wait over from the order that it replaces | Probably sound while the leader stays. But each order begins a new group, so the time would have to pass through the log |
| Name all obstacles at once | The later ones are known only once a view is adopted, which is what the first wait guards |

Admins who sign by hand take longer than these waits, so I left it, and the simulator's limit too. The test is `known_issue_an_order_that_only_adds_keep_waits_for_more_nodes_again`.
