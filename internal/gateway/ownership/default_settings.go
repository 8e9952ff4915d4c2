package ownership

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"duplexfs.dev/duplexfs/internal/platform/version"
)

// No object stores the permissions that come from the --default-* settings. So a claim has those settings, and a
// successor compares them with its own.

func (w *Watcher) formatSettings() string {
	var items []string
	for _, key := range slices.Sorted(maps.Keys(w.config.DefaultSettings)) {
		items = append(items, key+": "+w.config.DefaultSettings[key])
	}
	return strings.Join(items, ", ")
}

// proposeSettings returns the DefaultSettings of a claim that this gateway writes.
func (w *Watcher) proposeSettings() string {
	if version.GetActive() < 5 {
		return ""
	}
	return w.formatSettings()
}

// updateSettings never empties those of held, because a gateway without settings may only lack them by mistake. It
// requires w.mutex.
func (w *Watcher) updateSettings(held *claim) {
	switch settings := w.proposeSettings(); {
	case settings == "" || !w.lineage.hasToken(held.Lineage) || w.isOutdated(held):
	case settings == held.DefaultSettings:
		w.hasRecordedSettings = true
	case !w.hasRecordedSettings || held.DefaultSettings == "":
		held.DefaultSettings = settings
	}
}

// checkSettings fails if former, which may be nil, has settings that this gateway does not share.
func (w *Watcher) checkSettings(former *claim) error {
	if former == nil || former.DefaultSettings == "" || former.DefaultSettings == w.formatSettings() {
		return nil
	}
	return fmt.Errorf("the former owner has the settings %q, and gateway %s has %q, so uploads would get other "+
		"permissions: configure the former ones on every gateway and restart it, or add --accept-permission-loss",
		former.DefaultSettings, w.config.Address, w.formatSettings())
}
