package workqueue

// grownStackBytes makes the runtime choose a stack of 32 KiB, which a request to the bucket or a shard fits into.
const grownStackBytes = 20 << 10

// GrowStack is the first call of a short-lived goroutine that will make deep calls. The runtime would otherwise copy
// its stack two or three times on the way down, and adjust each frame, which costs more than the goroutine itself.
//
//go:noinline
func GrowStack() {
	if usesFrame {
		var frame [grownStackBytes]byte
		useFrame(&frame)
	}
}

// usesFrame is always false, so the frame is reserved and never cleared.
var usesFrame bool

//go:noinline
func useFrame(*[grownStackBytes]byte) {}
