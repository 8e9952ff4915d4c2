package bench

import (
	"errors"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// ListCores returns the cores on which the calling thread may run.
func ListCores() (cores []int, err error) {
	var allowed unix.CPUSet
	err = unix.SchedGetaffinity(0, &allowed)
	for core := 0; len(cores) < allowed.Count(); core++ {
		if allowed.IsSet(core) {
			cores = append(cores, core)
		}
	}
	return cores, err
}

// SetThreadCores restricts a thread to cores. The threadID 0 is the calling thread.
func SetThreadCores(threadID int, cores []int) error {
	var allowed unix.CPUSet
	for _, core := range cores {
		allowed.Set(core)
	}
	return unix.SchedSetaffinity(threadID, &allowed)
}

// SetProcessCores makes two passes, because a thread that starts during the first can inherit the previous cores.
func SetProcessCores(pid int, cores []int) error {
	for range 2 {
		threads, err := procfs.AllThreads(pid)
		if err != nil {
			return err
		}
		for _, thread := range threads {
			err := SetThreadCores(thread.PID, cores)
			if err != nil && !errors.Is(err, unix.ESRCH) {
				return err
			}
		}
	}
	return nil
}
