package ownership

import (
	"context"
	"crypto/rand"
	"log/slog"
	"slices"
	"time"

	"duplexfs.dev/duplexfs/internal/gateway/bucket"
)

// Copies of a cluster's disks equal it in every stored byte. So a claim also has a lineage: a token that passes only
// between running gateways, and across a restart in place. A gateway that lacks it writes a challenge. One that has it
// and a quorum removes the challenge, and none counts a read that shows one. After challengeTimeout no gateway of that
// lineage serves, and the challenger starts its own. See journal/bugs/copied-disks-served-beside-the-originals.md.

const (
	// challengeTimeout exceeds bucket.MaxContactAge, so that a slow owner loses nothing to a copy.
	challengeTimeout = 2 * bucket.MaxContactAge
	// firstChallengeDelay lets a gateway that has just started reach its peers.
	firstChallengeDelay = 2 * time.Second
	// challengeRetryDelay follows a challenge that the owner has removed.
	challengeRetryDelay = 30 * time.Second
	// peerTimeout bounds a call of Peers.
	peerTimeout = 3 * time.Second
)

const copyText = "gateways that this one cannot reach serve the prefix as the same cluster, so either its disk or " +
	"theirs are copies: stop the copies, and restart this gateway"

// Peers are the gateways of the cluster that this one can reach.
type Peers interface {
	// HasLineage reports whether Watcher.HasLineage is true on any of them.
	HasLineage(ctx context.Context, token string) bool
	// HasQuorum reports whether the system shard answers.
	HasQuorum(ctx context.Context) bool
}

// lineageState is guarded by Watcher.mutex.
type lineageState struct {
	// proposed is the token that this process writes, and is constant. adopted is the last one with which it has served.
	proposed, adopted string
	// challenge is the pending one to a lineage that this gateway lacks, or nil.
	challenge *challenge
	// retryTime is the earliest clock.Now for the next challenge, or 0 while none has been needed.
	retryTime time.Duration
	// rivalLineage is one that has removed a challenge although this gateway had a quorum of its own.
	rivalLineage string
}

// challenge describes the Challenge of a claim, as of the first revision in which this process has seen it.
type challenge struct {
	lineage, token string
	revision       uint64
	startTime      time.Duration
	hadQuorum      bool
}

func (s *lineageState) hasToken(token string) bool {
	return slices.Contains([]string{"", s.proposed, s.adopted}, token)
}

// HasLineage reports whether this gateway belongs to the lineage token. Every gateway belongs to the empty one.
func (w *Watcher) HasLineage(token string) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.lineage.hasToken(token)
}

// adoptLineage joins the lineage of held, which may be nil, if this gateway has proposed it or a peer has it.
func (w *Watcher) adoptLineage(ctx context.Context, held *claim) {
	if held == nil || held.Lineage == "" {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, peerTimeout)
	defer cancel()
	if !w.HasLineage(held.Lineage) && !w.config.Peers.HasLineage(ctx, held.Lineage) {
		return
	}
	w.mutex.Lock()
	isNew := w.lineage.adopted != held.Lineage
	w.lineage.adopted, w.lineage.rivalLineage = held.Lineage, ""
	w.lineage.challenge, w.lineage.retryTime = nil, 0
	w.mutex.Unlock()
	if !isNew {
		return
	}
	err := writeLineageFile(w.config.DataDirectory, held.Lineage)
	if err != nil {
		slog.Warn("the next start of this gateway will need a peer or a wait to own its prefix", "error", err)
	}
}

// checkQuorum returns false without a call unless held, which may be nil, is contested.
func (w *Watcher) checkQuorum(ctx context.Context, held *claim) bool {
	w.mutex.Lock()
	isContested := w.isContested(held)
	w.mutex.Unlock()
	if !isContested {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, peerTimeout)
	defer cancel()
	return w.config.Peers.HasQuorum(ctx)
}

// observeChallenge takes a claim, which may be nil, that the bucket has had with revision at or before now. hasQuorum
// is the result of checkQuorum.
func (s *lineageState) observeChallenge(held *claim, revision uint64, hasQuorum bool, now time.Duration) {
	switch pending := s.challenge; {
	case held == nil || s.hasToken(held.Lineage):
	case pending != nil && revision <= pending.revision: // Checks overlap.
	case held.Challenge == "":
		if pending != nil && pending.lineage == held.Lineage {
			s.retryTime = now + challengeRetryDelay
			if pending.hadQuorum && hasQuorum {
				s.rivalLineage = held.Lineage
			}
		}
		s.challenge = nil
	case pending == nil || pending.token != held.Challenge:
		s.challenge = &challenge{held.Lineage, held.Challenge, revision, now, hasQuorum}
	}
}

// updateClaim makes the change of the lineage of held that is due at now. It follows observeChallenge.
func (s *lineageState) updateClaim(held *claim, hasQuorum bool, now time.Duration) {
	switch pending := s.challenge; {
	case s.hasToken(held.Lineage):
		if hasQuorum {
			held.Challenge = ""
		}
	case held.Lineage == s.rivalLineage:
	case pending != nil:
		if pending.token == held.Challenge && now-pending.startTime >= challengeTimeout {
			held.Lineage, held.Challenge = s.proposed, ""
		}
	case s.retryTime == 0:
		s.retryTime = now + firstChallengeDelay
	case now >= s.retryTime:
		held.Challenge = rand.Text()
	}
}
