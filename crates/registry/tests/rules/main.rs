//! Each of the registry's rules, on real replicas in one process, with scripted key nodes.

mod admin_log;
mod anchors;
mod beacon;
mod branches;
mod confirms;
mod custody;
mod formats;
mod foundings;
mod given_up;
mod held_orders;
mod joining;
mod losses;
mod orders;
mod papers;
mod plans;
mod proposals;
mod raised;
mod reboots;
mod recovery;
mod registration;
mod revocations;
mod terms;
mod time;
mod trust;
mod witnesses;
mod world;
