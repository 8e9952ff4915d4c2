package statemachine

import "time"

// MaxCommitDelay bounds how long a command can be invisible: a query that starts this long after a
// command's LogPosition.Uptime sees its effect, unless the command never applies.
const MaxCommitDelay = 500 * time.Millisecond

// MaxReadLease is the longest read lease on a Scope. A new leader answers nothing for this long.
const MaxReadLease = 50 * time.Millisecond
