//! Starts processes that cannot outlive this one, however it ends.

use std::io;
use std::os::unix::process::CommandExt;
use std::process::{Child, Command};
use std::sync::mpsc;
use std::thread;

use rustix::process::{
    Resource, Rlimit, Signal, getpid, getppid, set_parent_process_death_signal, setrlimit,
};
use rustix::thread::{CpuSet, sched_setaffinity};

type Order = (Command, mpsc::Sender<io::Result<Child>>);

/// The kernel kills a child when the *thread* that started it ends, so one thread starts them all.
pub struct Launcher {
    orders: mpsc::Sender<Order>,
}

impl Launcher {
    /// Its processes are killed when it is dropped.
    pub fn new() -> io::Result<Self> {
        let (orders, queue) = mpsc::channel::<Order>();
        thread::Builder::new().name("launcher".into()).spawn(move || {
            for (mut command, reply) in queue {
                reply.send(command.spawn()).expect("`launch` is waiting");
            }
        })?;
        Ok(Self { orders })
    }

    /// Starts a process, confined to `cores` unless there are none.
    ///
    /// The kernel refuses it more than `memory_bytes` of heap and stacks, touched or not.
    #[allow(unsafe_code, reason = "only code between fork and exec can set these")]
    pub fn launch(
        &self,
        mut command: Command,
        cores: &[usize],
        memory_bytes: Option<u64>,
    ) -> io::Result<Child> {
        let parent = getpid();
        let mut set = CpuSet::new();
        cores.iter().for_each(|core| set.set(*core));
        let prepare = move || {
            set_parent_process_death_signal(Some(Signal::KILL))?;
            if getppid() != Some(parent) {
                return Err(io::ErrorKind::BrokenPipe.into());
            }
            if set.count() > 0 {
                sched_setaffinity(None, &set)?;
            }
            if memory_bytes.is_some() {
                setrlimit(Resource::Data, Rlimit { current: memory_bytes, maximum: memory_bytes })?;
            }
            // New rules must not kill a node that has yet to set up its handler.
            // SAFETY: ignoring a signal runs no code of ours.
            unsafe { libc::signal(libc::SIGHUP, libc::SIG_IGN) };
            Ok(())
        };
        // SAFETY: `prepare` makes system calls only. It neither allocates nor locks.
        unsafe { command.pre_exec(prepare) };
        // Ctrl-C is for the parent, which decides how its children stop.
        command.process_group(0);
        let (reply, child) = mpsc::channel();
        self.orders.send((command, reply)).expect("the thread lives as long as `self`");
        child.recv().expect("the thread answers every order")
    }
}
