package internal

import (
	"maps"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const importPrefix = "duplexfs.dev/duplexfs/internal/"

// listPackages returns a list field of `go list` for each package. Paths below internal/ are relative to it.
func listPackages(t *testing.T, field string) map[string][]string {
	output, err := exec.CommandContext(t.Context(), "go", "list", "-f",
		`{{if .GoFiles}}{{.ImportPath}} {{join .`+field+` " "}}{{end}}`, "./...").Output()
	require.NoError(t, err)
	listByPackage := map[string][]string{}
	for line := range strings.Lines(strings.ReplaceAll(string(output), importPrefix, "")) {
		fields := strings.Fields(line)
		listByPackage[fields[0]] = fields[1:]
	}
	return listByPackage
}

// layer is one row of the package table in docs/architecture.md.
type layer struct{ packages, importableDirectories []string }

func readPackageTable(t *testing.T) map[string]layer {
	page, err := os.ReadFile("../docs/architecture.md")
	require.NoError(t, err)
	listNames := func(cell string) (names []string) {
		for _, match := range regexp.MustCompile("`([a-z0-9/]+?)/?`").FindAllStringSubmatch(cell, -1) {
			names = append(names, match[1])
		}
		return names
	}
	layerByDirectory := map[string]layer{}
	for _, row := range regexp.MustCompile("(?m)^\\| `(\\w+)/` \\|[^|]*\\|([^|]*)\\|([^|]*)\\|$").
		FindAllStringSubmatch(string(page), -1) {
		layerByDirectory[row[1]] = layer{listNames(row[2]), append(listNames(row[3]), row[1])}
	}
	return layerByDirectory
}

func TestPackageTableIsTheDirectoryTree(t *testing.T) {
	var documented []string
	for directory, layer := range readPackageTable(t) {
		for _, name := range layer.packages {
			documented = append(documented, directory+"/"+name)
		}
	}
	isTopLevel := func(path string) bool { return !strings.Contains(path, "/") }
	require.ElementsMatch(t,
		slices.DeleteFunc(slices.Sorted(maps.Keys(listPackages(t, "Imports"))), isTopLevel), documented)
}

func TestImportsFollowThePackageTable(t *testing.T) {
	layerByDirectory, importsByPackage := readPackageTable(t), listPackages(t, "Imports")
	for importer, imports := range importsByPackage {
		directory, _, _ := strings.Cut(importer, "/")
		require.Contains(t, layerByDirectory, directory)
		for _, imported := range imports {
			if _, isOwn := importsByPackage[imported]; isOwn {
				importedDirectory, _, _ := strings.Cut(imported, "/")
				assert.Contains(t, layerByDirectory[directory].importableDirectories, importedDirectory, "%s imports %s",
					importer, imported)
			}
		}
	}
}

func TestPurePackagesLinkNoIO(t *testing.T) {
	const performsIO = `^(net|crypto/tls|platform/disk|github.com/cockroachdb/pebble.*)$`
	forbiddenByPattern := map[string]string{
		`^(gateway/state/.*|cluster/(statemachine|chunkref)|api/(model|protocol|keymap))$`: performsIO,
		`^client/(handle|reads)$`: performsIO,
		`^client/.*$`:             `^github.com/(hanwen/go-fuse|aws)/`,
	}
	for path, dependencies := range listPackages(t, "Deps") {
		for pattern, forbidden := range forbiddenByPattern {
			if regexp.MustCompile(pattern).MatchString(path) {
				for _, dependency := range dependencies {
					assert.NotRegexp(t, forbidden, dependency, "a dependency of %s", path)
				}
			}
		}
	}
}
