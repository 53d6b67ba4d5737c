# A writer's dates could drop a key's version at once

A model that read the least wait's code found that only announcing and confirming a destruction were guarded against a writer's date. After an outage longer than the least wait, a writer could retire versions with a date from the outage's start, and rotate with one from its end. At 1,000 versions that dropped the oldest at once. An import could retire versions in the same way.

A retirement is now dated by the latest time that it may be, and a rotation is judged by the earliest. Guarding only the rotation would not do, since the early date would still count once the doubt had ended.
