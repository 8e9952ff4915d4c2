# A kill before the watchdog listens

A test killed a mount just after its start, and then waited 25 minutes for its exit. One thread waited uninterruptibly for a request to the mount itself, probably that of the
io_uring probe. The watchdog was alive and idle, and sending it the death signal by hand ended the wait at once. So it had missed that signal, which the Go runtime discards before `signal.Notify`.

The watchdog now also looks once, a second after its start, whether its parent's main thread has ended. Polling would wake an idle host. The race showed once, and no test forces it.

That guess was incomplete, and the look is gone. [The cause](killed-mount-closes-its-own-file.md) was the order of exiting threads.
