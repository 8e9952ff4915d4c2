package placement

import (
	"cmp"
	"maps"
	"slices"

	"duplexfs.dev/duplexfs/internal/cluster/membership"
)

// cutLink says that source cannot connect to target, although the controller reaches both.
type cutLink struct{ source, target membership.NodeID }

// impairCutLinks sets Member.HasCutLink for one end of each link, because every leader calls every other.
// It prefers an impaired node, then the one with the most cut links, then a target, then the higher id.
func impairCutLinks(topology *membership.Topology, links []cutLink) {
	for {
		linkCounts, targetCounts := map[membership.NodeID]int{}, map[membership.NodeID]int{}
		for _, link := range links {
			if !topology.GetMember(link.source).HasCutLink && !topology.GetMember(link.target).HasCutLink {
				linkCounts[link.source]++
				linkCounts[link.target]++
				targetCounts[link.target]++
			}
		}
		if len(linkCounts) == 0 {
			return
		}
		worst := slices.MaxFunc(slices.Collect(maps.Keys(linkCounts)), func(a, b membership.NodeID) int {
			if isImpaired := topology.GetMember(a).IsImpaired; isImpaired != topology.GetMember(b).IsImpaired {
				return map[bool]int{true: 1, false: -1}[isImpaired]
			}
			return cmp.Or(linkCounts[a]-linkCounts[b], targetCounts[a]-targetCounts[b], cmp.Compare(a, b))
		})
		member := topology.GetMember(worst)
		member.IsImpaired, member.HasCutLink = true, true
	}
}

// listCutLinks requires c.mutex.
func (c *controller) listCutLinks() []cutLink {
	var links []cutLink
	for source, observed := range c.observations {
		if observed.report == nil {
			continue
		}
		for _, target := range observed.report.Unreachable {
			if c.observations[target].report != nil {
				links = append(links, cutLink{source, target})
			}
		}
	}
	return links
}
