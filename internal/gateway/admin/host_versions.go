package admin

import (
	"cmp"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"
)

const hostsPerLine = 10

var digitsPattern = regexp.MustCompile(`\d+`)

// compareHostNames orders the numbers in names by value, so that host-2 precedes host-10.
func compareHostNames(a, b string) int {
	padNumbers := func(name string) string {
		return digitsPattern.ReplaceAllStringFunc(name, func(digits string) string { return fmt.Sprintf("%020s", digits) })
	}
	return cmp.Compare(padNumbers(a), padNumbers(b))
}

// printHostVersions writes the names of the connected hosts, grouped by their build. The build that most hosts have
// gets one line, so that the hosts which an upgrade has left out are visible.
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
		names := namesByBuild[build]
		if len(names) > max(hostsPerLine, len(s.Hosts)/2) {
			fmt.Fprintf(output, "%s\t%d hosts, which --json lists\n", build, len(names))
			continue
		}
		slices.SortFunc(names, compareHostNames)
		for line := range slices.Chunk(names, hostsPerLine) {
			fmt.Fprintf(output, "%s\t%s\n", build, strings.Join(line, " "))
		}
	}
}
