package deployment

import (
	"fmt"
	"strings"
	"testing"

	"duplexfs.dev/duplexfs/internal/cluster/membership"
	"duplexfs.dev/duplexfs/internal/cluster/placement"
	"duplexfs.dev/duplexfs/internal/testing/devcluster/devclustertest"
)

func TestKnownBugMinorityOfZonesHoldsMajorityOfReplicas(t *testing.T) {
	for zones, lostZones := range map[string]string{"aaaaabc": "a", "abcdefghijklmnopq": "abcdefgh"} {
		var members []membership.Member
		for index, zone := range zones {
			members = append(members, membership.Member{ID: membership.NodeID(index + 1), Zone: string(zone)})
		}
		topology := placement.NewLayout(members, 14, 5)
		for range 100 {
			placement.Plan(topology)
			for index := range topology.Shards {
				topology.Shards[index].Voters = append([]membership.NodeID(nil), topology.Shards[index].Replicas...)
			}
		}
		var violation error
		for index, shard := range topology.Shards {
			lostCount := 0
			for _, node := range shard.Replicas {
				lostCount += strings.Count(lostZones, topology.GetMember(node).Zone)
			}
			if lostCount > len(shard.Replicas)/2 {
				violation = fmt.Errorf("zones %q of %q hold %d of the %d replicas of shard %d", lostZones, zones, lostCount, len(shard.Replicas), index)
			}
		}
		devclustertest.ExpectViolation(t, "zone-minority", violation)
	}
}
