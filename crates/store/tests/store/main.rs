//! The store against a model of the anchored log, on disks that misbehave.

mod aside;
mod blocks;
mod copies;
mod damage;
mod histories;
mod lost_apps;
mod mounts;
mod outages;
mod random;
mod releases;
mod sizes;
mod snapshots;
mod space;
mod spans;
