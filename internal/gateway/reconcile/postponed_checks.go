package reconcile

import (
	"sync"

	"golang.org/x/time/rate"

	"duplexfs.dev/duplexfs/internal/api/model"
)

const (
	// maxPostponedCheckCount takes fullCheckRate under three hours. A further name gets only the check of its own key.
	maxPostponedCheckCount = 100_000
	// reservedFullCheckCount is the part of fullCheckBurst that postponed checks leave to newly used names.
	reservedFullCheckCount = 10 * fullCheckRate
)

// postponedChecks has the used names whose full check has exceeded fullCheckRate. It is safe for concurrent use.
type postponedChecks struct {
	mutex sync.Mutex
	// members has each location in stack.
	members map[model.Location]struct{}
	stack   []model.Location
}

func (p *postponedChecks) addName(location model.Location) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if _, isMember := p.members[location]; isMember || len(p.stack) == maxPostponedCheckCount {
		return
	}
	if p.members == nil {
		p.members = map[model.Location]struct{}{}
	}
	p.members[location], p.stack = struct{}{}, append(p.stack, location)
}

// takeName returns the newest name, if limiter has a token for it beyond reservedFullCheckCount.
func (p *postponedChecks) takeName(limiter *rate.Limiter) (location model.Location, isFound bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.stack) == 0 || limiter.Tokens() < reservedFullCheckCount || !limiter.Allow() {
		return location, false
	}
	location, p.stack = p.stack[len(p.stack)-1], p.stack[:len(p.stack)-1]
	delete(p.members, location)
	return location, true
}

func (s *Service) isQuiet() bool { return s.usedNames.countNames() <= maxQuietNameCount }
