# Hedge and spread from the client

## The problem

A derive has 250 ms, and a paused node gives no sign that it is paused. The client has to go elsewhere within milliseconds,
without a fleet of 40,000 doubling the load, or all shaking hands, at the moment the cluster can least afford it.

## Choices

- **Two connections, both near.** A third, warm in the next region, would be half as many connections again, and helps only
  when a whole region dies at once. It was not built at first, and the figures below are without it. Clients now keep one.
- **The wait before a hedge is the lower of two nodes' usual waits.** A node's own history would excuse it as it slowed down,
  and a fixed wait would hedge everything in an overload.
- **A node is blamed only when another overtakes it**, and separately for derives and for requests that need the registry. When the
  registry's leader dies every node stalls alike, and that must not send derives to another region.
- **Each client ranks nodes by a salted hash.** Picking at random and staying would leave a restarted node empty.

## Measurements

`kedge-lab run` on 9 nodes in three regions (65, 80 and 140 ms), 900 clients and 2,700 derives a second for 40 s. The machine
had 32 cores and a load average of 40 to 90 from other work, so single runs differ by more than some of these changes.

| Faults | Version | Derives over 250 ms, of 108,190 | p99.9 |
|---|---|---|---|
| One node killed, one paused, one slowed tenfold | First | 0 | 12 ms |
| The same | Final | 0 | 24 ms, with the load generator up to 29 ms late |
| us-west cut off, then us-east killed | First, two runs | 9,943 and 2,747 | 1,452 and 688 ms |
| The same | With spread dials, two runs | 260 and 277 | 324 and 329 ms |

My wrong guess was that handshakes are cheap enough to make whenever a better node appears. Each is, but every client sees the
same change at the same moment. The first version's worst seconds came just after us-east died and, in one run, just after it
came *back*, when nothing was wrong. Dials that no request waits for now go one at a time, at a random moment within 2 s.

The late derives that remain all fall in the one second after us-east is killed, while its clients connect to another region.

## One-shot commands

`kedge derive` took 43 ms, and a profile put most of it in AWS-LC, which gathers CPU timing jitter to seed its generator.
Built with `AWS_LC_SYS_NO_JITTER_ENTROPY`, it takes 8 ms. The setting is in `.cargo/config.toml`, so a build that does not
read that file is only slower.
