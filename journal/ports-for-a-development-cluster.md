# Ports for a development cluster

## Problem
`kedge dev` must find free ports, and keep them across restarts, while other clusters start and stop on the same machine.

## What failed
The first version picked a random run of ports below the range for outgoing connections, and checked that each could be
bound. I estimated a clash at about 1 in 400 for two clusters that start together, and accepted that. The first whole
test run, on a machine where many clusters were starting, had one: two nodes found their ports in use. Between the check
and the servers' own `bind` lie `init` and nine process starts.

## Options
- **Hold the ports until the servers take them.** Covers the first start, but not a cluster that is stopped or restarting.
- **Move to new ports on a clash.** Profiles and pasted commands would go stale.
- **A loopback address for each cluster.** The lab does this. But users and tools expect `127.0.0.1`.
- **Reserve blocks of 32 ports with symbolic links in the temporary folder.** Chosen. Making a link is atomic, and a link
  lapses by itself when its cluster's folder is deleted. It does not bind other programs, so the ports are still checked.
