//! Each of the registry's rules, on real replicas in one process, with scripted key nodes.

mod anchors;
mod confirms;
mod formats;
mod joining;
mod orders;
mod recovery;
mod registration;
mod terms;
mod time;
mod world;
