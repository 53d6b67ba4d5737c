# A slow clock stopped the count of a trail's wait

**Found by** a model that tested [the fix for crawling clocks](a-crawling-clock-kept-the-lead.md) on real processes. 0.7.0 has it too.

**How it showed.** Of three replicas, one was paused and the leader's clock crawled. Nothing was anchored, and yet reads went on. A node's host cut 30 s of them unnoticed, where the manual promises 6.

**Cause.** While the time is in doubt, a node aged its heads by the earliest that the present could be. With two votes that is the slower clock, which is the hostile one.

**Fix.** It counts the time that either end of the span has moved, since one of them is a true clock. An end that stood still or fell is kept within half a second of the count, so a host gains no more than that by changing sides.

| Not chosen | Why |
|---|---|
| Go by the latest alone | A clock that is set far ahead and then stopped would hold that still |
| Add up every step forward | Two replicas' readings differ a little, a thousand times a second |

**Cost.** No format. With one of three replicas out and another's clock racing, reads can get 503.

**Test.** `no_one_clock_stops_the_count_while_the_time_is_in_doubt`.
