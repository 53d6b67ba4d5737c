# Measuring

Part of [the journal](../README.md), newest first. `journal/index.py` writes this page.

## Decisions
| Entry | Release | Status |
|---|---|---|
| [The seconds after a fault, against 0.7.0](../the-seconds-after-a-fault.md) | 0.8.0 | current |
| [Where the time goes at full size](../where-the-time-goes.md) | 0.7.0 | current |
| [The regions' rig, and the main job, before 0.7.0](../the-rig-at-0.7.0.md) | 0.7.0 | current |
| [0.7.0 beside 0.6.0 and the first working version](../figures-of-0.7.0.md) | 0.7.0 | current |
| [Figures at scale, before 0.7.0](../evidence/scale.md) | 0.7.0 | current |
| [Figures on one machine, before 0.7.0](../evidence/performance.md) | 0.7.0 | current |
| [What fills the tunnel](../what-fills-the-tunnel.md) | 0.5.0 | current |
| [Two workloads that nothing was tuned for](../two-untuned-workloads.md) | 0.5.0 | current |
| [The scale of 0.3.0 and 0.4.0](../scale-of-0.3.0-and-0.4.0.md) | 0.5.0 | replaced by [250,000 instances on real machines](../a-quarter-million.md) |
| [0.5.0 beside 0.4.0 and the first working version](../figures-of-0.5.0.md) | 0.5.0 | current |
| [The figures of 0.3.0 and 0.4.0](../figures-of-0.3.0.md) | 0.5.0 | replaced by [0.5.0 beside 0.4.0 and the first working version](../figures-of-0.5.0.md) |
| [Drops and borrowed reads, checked on real processes](../drops-and-joins-on-real-processes.md) | 0.5.0 | current |
| [The known cases and the studies, before 0.5.0](../cases-before-0.5.0.md) | 0.5.0 | current |
| [250,000 instances on real machines](../a-quarter-million.md) | 0.5.0 | replaced by [Where the time goes at full size](../where-the-time-goes.md) |
| [The scale of 0.2.0](../scale-of-0.2.0.md) | 0.3.0 | replaced by [The scale of 0.3.0 and 0.4.0](../scale-of-0.3.0-and-0.4.0.md) |
| [What real machines showed of 0.3.0](../on-real-machines.md) | 0.3.0 | replaced by [250,000 instances on real machines](../a-quarter-million.md) |
| [The figures of 0.2.0](../figures-of-0.2.0.md) | 0.3.0 | replaced by [The figures of 0.3.0 and 0.4.0](../figures-of-0.3.0.md) |
| [The figures midway to 0.3.0](../figures-midway-to-0.3.0.md) | 0.3.0 | replaced by [The figures of 0.3.0 and 0.4.0](../figures-of-0.3.0.md) |
| [Measuring the shocks](../measuring-the-shocks.md) | 0.2.0 | current |
| [The figures of 0.1.0](../figures-of-0.1.0.md) | 0.2.0 | replaced by [The figures of 0.2.0](../figures-of-0.2.0.md) |
| [An honest measure](../an-honest-measure.md) | 0.2.0 | current |
| [Library derives had not become dearer: the benchmark had changed](../the-benchmark-had-changed.md) | 0.1.0 | current |
| [Running at scale](../running-at-scale.md) | 0.1.0 | replaced by [What real machines showed of 0.3.0](../on-real-machines.md) |
| [The comparison, before and at the release](../figures-before-the-release.md) | 0.1.0 | replaced by [0.5.0 beside 0.4.0 and the first working version](../figures-of-0.5.0.md) |
