package replication

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

var (
	firstSeed = flag.Uint64("first-seed", 1, "first seed of TestRandomFaults")
	seedCount = flag.Uint64("seed-count", 4, "number of seeds of TestRandomFaults")
)

const faultCount = 40

// The seed fixes the sequence of faults. Their timing relative to the workload varies between runs.
func TestRandomFaults(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			replicaCount := 3 + 2*int(seed%2)
			c := startCluster(t, replicaCount+1, replicaCount, 3)
			stopWorkload := c.startWorkload()
			for range faultCount {
				c.applyRandomFault(random)
				time.Sleep(time.Duration(random.IntN(1<<random.IntN(12))) * time.Millisecond)
			}
			c.clearFaults()
			stopWorkload()
			c.verifyReplicas()
		})
	}
}

func (c *testCluster) applyRandomFault(random *rand.Rand) {
	nodes := c.listNodes()
	random.Shuffle(len(nodes), func(a, b int) { nodes[a], nodes[b] = nodes[b], nodes[a] })
	id, group := nodes[0], GroupID(random.IntN(len(c.layout)))
	duration := time.Duration(random.IntN(2000)) * time.Millisecond
	faults := []struct {
		name  string
		apply func()
	}{
		{"clear", c.clearFaults},
		{"clear", c.clearFaults},
		{"stop", func() { c.stopNodes(id) }},
		{"restart", func() { c.stopNodes(id); c.startNodes(id) }},
		{"restart all", func() { c.stopNodes(nodes...); c.startNodes(nodes...) }},
		{"isolate", func() { c.blockTraffic(id, true, true) }},
		{"block outgoing", func() { c.blockTraffic(id, true, false) }},
		{"block incoming", func() { c.blockTraffic(id, false, true) }},
		{"block one link", func() { c.blocked.Store(direction{id, nodes[1]}, true) }},
		{"fill disk", func() { c.nodes[id].isDiskFull.Store(c.getRuntime(id) != nil) }},
		{"slow disk", func() { c.startNodes(id); c.nodes[id].syncDelay.Store(int64(duration)) }},
		{"pause", func() { c.startNodes(id); time.AfterFunc(duration, c.pauseLoop(id)) }},
		{"transfer", func() {
			if leader, _ := c.findLeader(group); leader != nil {
				// A refusal is as valid as a transfer.
				_ = leader.TransferLeader(group, id)
			}
		}},
		{"move", func() { c.clearFaults(); c.setReplicas(group, nodes[1:]...) }},
		{"wipe", func() { c.replaceDisk(id, vfs.NewCrashableMem()) }},
		{"restore old disk", func() { c.replaceDisk(id, c.copyDisk(id)) }},
	}
	fault := faults[random.IntN(len(faults))]
	c.t.Logf("%s %s: node %d, group %d, duration %v", time.Now().Format("15:04:05.000"), fault.name, id, group, duration)
	fault.apply()
}

// replaceDisk first waits for the repair of earlier losses, so that only a minority lacks its data.
func (c *testCluster) replaceDisk(id NodeID, replacement *vfs.MemFS) {
	c.clearFaults()
	c.waitUntilHealthy()
	for _, group := range c.getRuntime(id).GetStatus() {
		for _, observer := range group.Voters {
			if observer != id && slices.Contains(c.targets[group.Group], id) &&
				slices.Contains(c.targets[group.Group], observer) {
				c.waitUntilWitnessed(id, observer)
			}
		}
	}
	c.stopNodes(id)
	c.nodes[id].fs = replacement
	c.startNodes(id)
}
