package faults

import (
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestOnlyAProcessThatWaitsForAProcessorIsStarved(t *testing.T) {
	var allowed, single unix.CPUSet
	require.NoError(t, unix.SchedGetaffinity(0, &allowed))
	for cpu := 0; single.Count() == 0; cpu++ {
		if allowed.IsSet(cpu) {
			single.Set(cpu)
		}
	}
	startProcess := func(script string) int {
		command := exec.Command("sh", "-c", script)
		require.NoError(t, command.Start())
		t.Cleanup(func() {
			_ = command.Process.Kill()
			_ = command.Wait()
		})
		require.NoError(t, unix.SchedSetaffinity(command.Process.Pid, &single))
		return command.Process.Pid
	}
	stopped := startProcess("kill -STOP $$")
	require.NoError(t, unix.Waitid(unix.P_PID, stopped, &unix.Siginfo{}, unix.WSTOPPED|unix.WNOWAIT, nil))
	const busyLoop = "while :; do :; done"
	competing := []int{startProcess(busyLoop), startProcess(busyLoop), startProcess(busyLoop)}

	sampler := schedulerSampler{}
	sampler.readIncrease(stopped)
	require.Eventually(t, func() bool {
		sampler.readIncrease(competing[0])
		start := time.Now()
		time.Sleep(schedulerSampleInterval)
		return sampler.readIncrease(competing[0]).getStarvedShare(time.Since(start)) > 0.5
	}, time.Minute, time.Millisecond)
	require.Zero(t, sampler.readIncrease(stopped).waiting)
}
