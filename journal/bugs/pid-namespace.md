# A mount in its own PID namespace fenced nobody

locks/03 = mount/05, found by the independent tests of locks and of the mount. An expired holder overwrote the next holder's save, and a killed writer's half was published.

**Cause.** The kernel reports id 0 for a caller outside the mount's namespace, and each test on that id failed open.

**Fix.** The mount refuses such a caller's opens, locks and changes with `EPERM`, and logs why. It does not start if `/proc` belongs to another
namespace. The lock owner cannot replace the id, because a page fault has none.

**Cost.** A container that serves processes outside it needs the host's PID namespace.

**Test.** `TestMountInOtherPIDNamespaceRefusesUnidentifiedCallers`.
