// Package caller owns what a mount learns about the processes that call it. It is the only reader of their files in
// /proc, and it changes nothing in them.
//
// A caller is blocked in a file operation while it is inspected. A process in execve locks most of its /proc files
// and then closes descriptors, which can wait for the mount. Each function that can meet that lock says so.
//
// The kernel forgets the first parent of an orphan. So once a lock holder has forked, a process in its control group
// counts as its descendant if one of the holder's ancestors, or init, has started it since the open, unless their
// sessions disprove that.
//
// The kernel does not say who has stored to a shared mapping either, so unsaved stores count as those of every fork
// that has not called execve. An exit with status 129, 130 or 143, or with a status that the mount may not read, counts
// as a kill.
package caller
