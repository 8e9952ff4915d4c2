package admin

import (
	"fmt"
	"io"
	"slices"
	"strings"
)

// hostsPerLine keeps the list of 400 hosts within one screen.
const hostsPerLine = 10

// printHostVersions writes the names of the connected hosts, grouped by their build.
func (s *Status) printHostVersions(output io.Writer) {
	var builds []string
	namesByBuild := map[string][]string{}
	for _, host := range s.Hosts {
		build := fmt.Sprintf("%s (cluster %d)", QuoteText(host.SoftwareVersion), host.ClusterVersion)
		builds, namesByBuild[build] = append(builds, build), append(namesByBuild[build], QuoteText(host.Name))
	}
	if len(builds) > 0 {
		fmt.Fprintln(output, "\nVERSION\tHOSTS")
	}
	for _, build := range slices.Compact(builds) {
		for names := range slices.Chunk(namesByBuild[build], hostsPerLine) {
			fmt.Fprintf(output, "%s\t%s\n", build, strings.Join(names, " "))
		}
	}
}
