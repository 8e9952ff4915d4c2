package bucket

import (
	"encoding/json"
	"log/slog"
	"os"
)

// The probe needs writes, so it cannot end on a full store. Listings use the result of the last one meanwhile.

// storedCapabilities is the content of Config.CapabilitiesPath.
type storedCapabilities struct {
	Endpoint, Bucket string
	Capabilities     Capabilities
}

// loadCapabilities returns nil unless config.CapabilitiesPath has a result for the same bucket.
func loadCapabilities(config *Config) *Capabilities {
	var stored storedCapabilities
	encoded, err := os.ReadFile(config.CapabilitiesPath)
	if err != nil || json.Unmarshal(encoded, &stored) != nil || stored.Endpoint != config.Endpoint ||
		stored.Bucket != config.Bucket {
		return nil
	}
	return &stored.Capabilities
}

func (c *Client) storeCapabilities(found Capabilities) {
	if c.config.CapabilitiesPath == "" || c.previousCapabilities != nil && *c.previousCapabilities == found {
		return
	}
	encoded, err := json.Marshal(storedCapabilities{c.config.Endpoint, c.config.Bucket, found})
	if err == nil {
		err = os.WriteFile(c.config.CapabilitiesPath, encoded, 0o600)
	}
	if err != nil {
		slog.Warn("cannot store the result of the probe; after a restart some listings wait for the next one", "error", err)
	}
}

// getListingCapabilities returns nil if no probe of the bucket has ever ended.
func (c *Client) getListingCapabilities() *Capabilities {
	if capabilities := c.capabilities.Load(); capabilities != nil {
		return capabilities
	}
	return c.previousCapabilities
}
