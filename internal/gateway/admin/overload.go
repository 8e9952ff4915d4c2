package admin

import "duplexfs.dev/duplexfs/internal/cluster/membership"

// addOverloadProblems reports whether any gateway delays the calls of hosts because it gets too many.
func (s *Status) addOverloadProblems(replies []membership.Reply[nodeStatus]) (isOverloaded bool) {
	for _, reply := range replies {
		report := &reply.Response.Sync
		s.AddProblem(report.CPUWait > 0, "gateway %d is overloaded: calls wait %.1f s for CPU",
			reply.Node, report.CPUWait.Seconds())
		s.AddProblem(report.BacklogWait > 0, "gateway %d is overloaded: saves wait %.1f s for exports to the bucket",
			reply.Node, report.BacklogWait.Seconds())
		isOverloaded = isOverloaded || report.CPUWait > 0 || report.BacklogWait > 0
	}
	return isOverloaded
}
