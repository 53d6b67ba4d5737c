//! What goes first when a node's machine is full.
//!
//! Clients can use any amount of time. At equal priority they would take it from the node's protocol, and from the
//! kernel's threads that move all packets, and the node would look cut off from the other servers.

/// Linux then gives the thread a third of the time of one that it competes with.
const NICENESS: i32 = 5;

/// Puts this thread, and those that it starts, behind the process's main thread.
pub fn yield_to_links() {
    use rustix::process::{getpid, getpriority_process, setpriority_process};
    if let Ok(main) = getpriority_process(Some(getpid())) {
        // Where a sandbox forbids it, only an overloaded node is worse off.
        let _ = setpriority_process(None, main + NICENESS);
    }
}

#[test]
fn only_the_calling_thread_yields_and_only_once() {
    let own = || rustix::process::getpriority_process(None).unwrap();
    let before = own();
    let yielded = std::thread::spawn(move || {
        yield_to_links();
        yield_to_links();
        own()
    });
    assert_eq!(yielded.join().unwrap(), (before + NICENESS).min(19));
    assert_eq!(own(), before);
}
