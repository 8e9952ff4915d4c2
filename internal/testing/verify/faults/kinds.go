package faults

import (
	"fmt"
	"path"
	"slices"
	"strings"

	"duplexfs.dev/duplexfs/internal/s3sim/control"
)

// Domain is the part of the system that a fault affects, and the prefix of its name.
type Domain string

// The domains.
const (
	Gateway Domain = "gateway"
	Store   Domain = "store"
	Host    Domain = "host"
	Bucket  Domain = "bucket"
	Feed    Domain = "feed"
)

// Kind is a fault that a schedule can contain.
type Kind struct {
	Name   string
	domain Domain
	inject func(*fault) error
}

func listKinds() []Kind {
	var kinds []Kind
	addKind := func(name string, inject func(*fault) error, domains ...Domain) {
		for _, domain := range domains {
			kinds = append(kinds, Kind{string(domain) + "-" + name, domain, inject})
		}
	}
	addKind("kill", killMinority, Gateway, Store, Host)
	addKind("restart", restartGracefully, Gateway, Store)
	addKind("pause", pauseMinority, Gateway, Store, Host)
	addKind("stutter", stutterProcess, Gateway, Host)
	addKind("pause-lock-holder", pauseLockHolder, Host)
	addKind("pause-lockless-writer", pauseLocklessWriter, Host)
	addKind("takeover", takeOverMount, Host)
	addKind("takeover-kill", killTakeover, Host)
	addKind("power-loss", killTier, Gateway, Store)
	addKind("power-loss-all", killEverything, Gateway)
	addKind("wiped-disk", withDamageableNode(wipeDisk), Gateway, Store)
	addKind("old-disk", withDamageableNode(restoreOldDisk), Gateway, Store)
	addKind("old-majority", withDamageableNode(restoreOldMajority), Gateway, Store)
	addKind("rolling-wipe", wipeEachGateway, Gateway)
	addKind("corrupt-disk", withDamageableNode(corruptDisk), Gateway, Store)
	addKind("full-disk", fillDisk, Gateway, Store)
	addKind("slow-disk", delayDisk, Gateway, Store)
	addKind("clock-jump", shiftClock, Gateway, Store, Host)
	addKind("partition", partitionMinority, Gateway, Store, Host)
	addKind("one-way-partition", partitionOneWay, Gateway, Store, Host)
	addKind("partial-partition", partitionPair, Gateway, Store, Host)
	addKind("cut-link", cutLink, Gateway)
	addKind("long-cut-link", cutLinkPersistently, Gateway)
	addKind("long-full-disk", fillDiskPersistently, Gateway)
	addKind("destroy", destroyMinority, Gateway, Store)
	addKind("errors", withRequestRules(control.Fail, control.Disconnect, control.Conflict), Bucket)
	addKind("throttling", withRequestRules(control.Throttle), Bucket)
	addKind("lost-replies", withRequestRules(control.LoseReply), Bucket)
	addKind("delayed-requests", withRequestRules(control.Delay), Bucket)
	addKind("partition", withBlockedService(control.S3), Bucket)
	addKind("feed-partition", withBlockedService(control.SQS), Bucket)
	addKind("outage", disconnectBucket, Bucket)
	addKind("delay", delayFeed, Feed)
	addKind("reordering", reorderFeed, Feed)
	addKind("duplication", duplicateFeed, Feed)
	addKind("stall", stallFeed, Feed)
	addKind("loss", dropEvents, Feed)
	addKind("outage", interruptFeed, Feed)
	return kinds
}

// ListNames returns the name of every kind, sorted.
func ListNames() []string {
	var names []string
	for _, kind := range listKinds() {
		names = append(names, kind.Name)
	}
	slices.Sort(names)
	return names
}

// SelectKinds returns the kinds whose names match any of the glob patterns. The pattern "none"
// matches nothing. A destroyed node never returns, so those kinds need their exact name, and
// exclude the other kinds of their domain. The long kinds also need their exact name, because they would fill a short
// run. So do the takeovers, which leaves each seed its earlier schedule.
func SelectKinds(patterns []string) ([]Kind, error) {
	var selected []Kind
	for _, pattern := range patterns {
		matches := slices.DeleteFunc(listKinds(), func(kind Kind) bool {
			isMatch, _ := path.Match(pattern, kind.Name)
			isOptional := strings.Contains(kind.Name, "-long-") || strings.Contains(kind.Name, "-takeover")
			return !isMatch || isOptional && pattern != kind.Name
		})
		if len(matches) == 0 && pattern != "none" {
			return nil, fmt.Errorf("fault pattern %q matches none of: %s", pattern, strings.Join(ListNames(), ", "))
		}
		selected = append(selected, matches...)
	}
	return slices.DeleteFunc(selected, func(kind Kind) bool {
		destruction := string(kind.domain) + "-destroy"
		return slices.Contains(patterns, destruction) != (kind.Name == destruction)
	}), nil
}
