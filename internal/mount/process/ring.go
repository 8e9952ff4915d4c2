package process

import "bytes"

// MayUseRing reports whether the process of t has an io_uring, or has loaded liburing. It must not be
// called for a request that execve can make.
func (t Thread) MayUseRing() bool {
	return inspectWithTimeout(func() bool {
		mappings := t.readFile("maps")
		return bytes.Contains(mappings, []byte("[io_uring]")) || bytes.Contains(mappings, []byte("/liburing"))
	})
}
