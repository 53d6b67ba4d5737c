# The design and its formats

Part of [the journal](../README.md), newest first. `journal/index.py` writes this page.

## Decisions
| Entry | Release | Status |
|---|---|---|
| [Types for what programs steer by](../types-for-meanings.md) | 0.8.0 | current |
| [Serving only formats 6 and 7](../serving-only-formats-6-and-7.md) | 0.7.0 | current |
| [Agents and libraries from before 0.6.0](../old-clients.md) | 0.7.0 | current |
| [Mechanisms and timings from the guides](../evidence/mechanisms-from-the-guides.md) | 0.7.0 | current |
| [Reads, writes and joins: every rule](../evidence/architecture-in-detail.md) | 0.7.0 | current |
| [The library and clusters below format 6](../deleting-the-clients-format-checks.md) | 0.7.0 | current |
| [The registry serves only formats 4 and 5](../one-format-in-the-registry.md) | 0.5.0 | replaced by [Serving only formats 6 and 7](../serving-only-formats-6-and-7.md) |
| [Migrating clusters from before format 4](../migrating-old-clusters.md) | 0.5.0 | current |
| [The layout](../the-layout.md) | 0.3.0 | current |
| [Changing a format](../changing-a-format.md) | 0.2.0 | current |
| [What similar systems teach](../what-similar-systems-teach.md) | 0.1.0 | current |
| [Share a thread between a protocol and its links](../share-a-thread-between-protocol-and-links.md) | 0.1.0 | current |
| [The first working version](../first-working.md) | 0.1.0 | current |
| [Anchor the data in the registry](../anchor-the-data-in-the-registry.md) | 0.1.0 | current |

## Bugs
| Entry | Release | Status |
|---|---|---|
| [Format 7 changed after its release](../bugs/format-7-changed-after-its-release.md) | 0.8.0 | current |
| [A raise passed over the witnesses](../bugs/a-raise-passed-over-the-witnesses.md) | 0.8.0 | current |
