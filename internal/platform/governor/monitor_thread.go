package governor

import (
	"os"
	"strconv"
	"time"
)

// monitorSlack extends each sleep of the Go runtime's monitor thread. After a blocking system call that
// thread polls every 20 µs for milliseconds, so on a node that syncs its log it never rests. The cost
// is that a processor whose thread blocks is reassigned up to twice monitorSlack later.
const monitorSlack = 400 * time.Microsecond

// findMonitorThread returns the id of the first thread that the runtime started. The kernel lists threads in that
// order.
func findMonitorThread() (string, error) {
	threads, err := os.Open("/proc/self/task")
	if err != nil {
		return "", err
	}
	defer threads.Close()
	ids, err := threads.Readdirnames(2)
	if err != nil {
		return "", err
	}
	return ids[len(ids)-1], nil
}

// setMonitorSlack needs CAP_SYS_NICE.
func setMonitorSlack(slack time.Duration) error {
	id, err := findMonitorThread()
	if err != nil {
		return err
	}
	return os.WriteFile("/proc/"+id+"/timerslack_ns", strconv.AppendInt(nil, slack.Nanoseconds(), 10), 0)
}
