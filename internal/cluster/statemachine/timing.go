package statemachine

import "time"

// MaxCommitDelay bounds how long a command can be invisible: a query that starts this long after a
// command's LogPosition.Uptime sees its effect, unless the command never applies.
const MaxCommitDelay = 500 * time.Millisecond
