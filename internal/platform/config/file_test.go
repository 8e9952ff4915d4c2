package config

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/spf13/pflag"
	"github.com/stretchr/testify/require"
)

const sampleFile = `gateways: [a:1, b:2]
tls-dir: /shared
gateway:
  zone: no # stays text
  cache-size: 2 GiB
`

type settings struct {
	gateways           []string
	tlsDirectory, zone string
	cacheBytes         int64
}

func loadSettings(t *testing.T, content string, arguments ...string) (settings, error) {
	path := filepath.Join(t.TempDir(), "duplexfs.yaml")
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	var loaded settings
	flags := pflag.NewFlagSet("gateway", pflag.ContinueOnError)
	flags.StringSliceVar(&loaded.gateways, "gateways", []string{"default:1"}, "")
	flags.StringVar(&loaded.tlsDirectory, "tls-dir", "", "")
	flags.StringVar(&loaded.zone, "zone", "", "")
	BytesVar(flags, &loaded.cacheBytes, "cache-size", 1<<20, "")
	require.NoError(t, flags.Parse(arguments))
	file, err := Load(path, map[string]*pflag.FlagSet{
		"gateway": flags, "mount": pflag.NewFlagSet("mount", pflag.ContinueOnError),
	})
	if err == nil {
		err = file.Apply("gateway", flags)
	}
	return loaded, err
}

func TestSavedFormsGiveTheSameSettings(t *testing.T) {
	for _, content := range []string{
		sampleFile,
		"\ufeff" + strings.ReplaceAll(sampleFile, "\n", "  \r\n\r\n"),
		"---\n" + strings.ReplaceAll(sampleFile, "[a:1, b:2]", "a:1, b:2") + "mount:",
		strings.ReplaceAll(sampleFile, "[a:1, b:2]", "\n- a:1\n- 'b:2'"),
	} {
		loaded, err := loadSettings(t, content)
		require.NoError(t, err, content)
		require.Equal(t, settings{[]string{"a:1", "b:2"}, "/shared", "no", 2 << 30}, loaded, content)
	}
	loaded, err := loadSettings(t, "# only a comment\n")
	require.NoError(t, err)
	require.Equal(t, settings{gateways: []string{"default:1"}, cacheBytes: 1 << 20}, loaded)
}

func TestFlagOverridesVariableOverridesSectionOverridesTopLevel(t *testing.T) {
	t.Setenv("DUPLEXFS_GATEWAY_ZONE", "variable")
	t.Setenv("DUPLEXFS_GATEWAY_CACHE_SIZE", "1KiB")
	t.Setenv("DUPLEXFS_GATEWAYS", "c:3")
	loaded, err := loadSettings(t, sampleFile+"  tls-dir: /section\n", "--zone=flag")
	require.NoError(t, err)
	require.Equal(t, settings{[]string{"c:3"}, "/section", "flag", 1024}, loaded)
}

func TestErrorNamesTheCause(t *testing.T) {
	for content, expected := range map[string]string{
		"tls_dir: /x":                       `:1: unknown key "tls_dir"`,
		"mount:\n  zone: a":                 `:2: unknown key "zone"`,
		"gateway:\n  cache-size: 1,5GiB":    `:2: invalid argument "1,5GiB" for "--cache-size"`,
		"gateway:\n  zone: [a, b]":          `:2: key "zone" needs one value`,
		"gateway:\n  zone:":                 `key "zone" needs one value`,
		"tls-dir: /x\ntls-dir: /y":          `:2: key "tls-dir" is repeated`,
		"tls-dir=/x":                        ":1: expected lines of the form key: value",
		"tls-dir: /x\n---\ngateways: [a:1]": "text follows the first YAML document",
	} {
		_, err := loadSettings(t, content)
		require.ErrorContains(t, err, expected, content)
	}
	t.Setenv("DUPLEXFS_GATEWAY_CACHE_SIZE", "-1")
	_, err := loadSettings(t, "")
	require.ErrorContains(t, err, "DUPLEXFS_GATEWAY_CACHE_SIZE")
	_, err = Load(filepath.Join(t.TempDir(), "absent.yaml"), nil)
	require.ErrorIs(t, err, os.ErrNotExist)
}

func TestErrorOfALaterCheckNamesTheLineOfItsFlag(t *testing.T) {
	path := filepath.Join(t.TempDir(), "duplexfs.yaml")
	require.NoError(t, os.WriteFile(path, []byte("gateway:\n  lease: 1s\n"), 0o600))
	flags := pflag.NewFlagSet("gateway", pflag.ContinueOnError)
	flags.Duration("lease", 0, "")
	flags.String("zone", "", "")
	file, err := Load(path, map[string]*pflag.FlagSet{"gateway": flags})
	require.NoError(t, err)
	require.NoError(t, file.Apply("gateway", flags))
	require.EqualError(t, AddSource(errors.New("--lease is short"), flags), path+":2: --lease is short")
	require.EqualError(t, AddSource(errors.New("--zone is empty"), flags), "--zone is empty")
}
