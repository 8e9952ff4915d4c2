package config

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"regexp"
	"slices"
	"strings"

	"github.com/spf13/pflag"
	"go.yaml.in/yaml/v3"
)

const (
	// DefaultPath is the configuration file that is read if it exists and no other is named.
	DefaultPath = "/etc/duplexfs/duplexfs.yaml"
	// PathVariable is the environment variable that names the configuration file.
	PathVariable = "DUPLEXFS_CONFIG"
)

// sourceAnnotation is the annotation of a flag that has the line or the variable of its value.
const sourceAnnotation = "source"

var flagPattern = regexp.MustCompile(`^--([a-z0-9-]+)`)

// sharedKeys are the top-level keys. They apply to every command that has a flag of that name.
var sharedKeys = []string{"gateways", "tls-dir"}

// File is a parsed configuration file.
type File struct {
	path string
	// sections maps a command name, or "" for the top level, to its values by flag name.
	sections map[string]map[string]*yaml.Node
}

// Load parses the file at path, or at DefaultPath if path is empty. sections holds the flags of each
// command that may have a section; any other key is an error.
func Load(path string, sections map[string]*pflag.FlagSet) (*File, error) {
	file := &File{path: path, sections: map[string]map[string]*yaml.Node{}}
	if path == "" {
		file.path = DefaultPath
	}
	source, err := os.Open(file.path)
	if path == "" && errors.Is(err, fs.ErrNotExist) {
		return file, nil
	}
	if err != nil {
		return nil, fmt.Errorf("read the configuration file: %w", err)
	}
	defer source.Close()
	var document, extra yaml.Node
	decoder := yaml.NewDecoder(source)
	if err := decoder.Decode(&document); errors.Is(err, io.EOF) {
		return file, nil
	} else if err != nil {
		return nil, fmt.Errorf("%s: %w", file.path, err)
	}
	if err := decoder.Decode(&extra); !errors.Is(err, io.EOF) {
		return nil, fmt.Errorf("%s: text follows the first YAML document", file.path)
	}
	if file.sections[""], err = file.parseMapping(document.Content[0],
		slices.Concat(sharedKeys, slices.Sorted(maps.Keys(sections)))); err != nil {
		return nil, err
	}
	for name, flags := range sections {
		if node := file.sections[""][name]; node != nil {
			var keys []string
			flags.VisitAll(func(flag *pflag.Flag) { keys = append(keys, flag.Name) })
			if file.sections[name], err = file.parseMapping(node, keys); err != nil {
				return nil, err
			}
		}
	}
	return file, nil
}

func (f *File) parseMapping(node *yaml.Node, knownKeys []string) (map[string]*yaml.Node, error) {
	if node.Kind != yaml.MappingNode && node.Tag != "!!null" {
		return nil, f.newError(node, "expected lines of the form key: value")
	}
	values := map[string]*yaml.Node{}
	for pair := range slices.Chunk(node.Content, 2) {
		key := pair[0].Value
		if !slices.Contains(knownKeys, key) {
			return nil, f.newError(pair[0], "unknown key %q; the keys at this level are %s", key, strings.Join(knownKeys, ", "))
		}
		if values[key] != nil {
			return nil, f.newError(pair[0], "key %q is repeated", key)
		}
		values[key] = pair[1]
	}
	return values, nil
}

func (f *File) newError(node *yaml.Node, format string, arguments ...any) error {
	return fmt.Errorf("%s:%d: %s", f.path, node.Line, fmt.Sprintf(format, arguments...))
}

// Apply sets each flag that the command line did not set: from the environment, or else from the
// file. Within each source, section takes precedence over the top level. section is empty for a
// command that has none.
func (f *File) Apply(section string, flags *pflag.FlagSet) error {
	var failures error
	flags.VisitAll(func(flag *pflag.Flag) {
		if !flag.Changed {
			failures = errors.Join(failures, f.applyFlag(section, flags, flag))
		}
	})
	return failures
}

func (f *File) applyFlag(section string, flags *pflag.FlagSet, flag *pflag.Flag) error {
	var scopes []string
	if section != "" {
		scopes = append(scopes, section)
	}
	if slices.Contains(sharedKeys, flag.Name) {
		scopes = append(scopes, "")
	}
	for _, scope := range scopes {
		variable := GetVariableName(scope, flag.Name)
		if value := os.Getenv(variable); value != "" {
			if err := flags.Set(flag.Name, value); err != nil {
				return fmt.Errorf("%s: %w", variable, err)
			}
			return flags.SetAnnotation(flag.Name, sourceAnnotation, []string{variable})
		}
	}
	for _, scope := range scopes {
		if node := f.sections[scope][flag.Name]; node != nil {
			return f.applyNode(node, flags, flag)
		}
	}
	return nil
}

// applyNode passes the text of node to the flag's own parser, so that a value such as 0644 or no
// means the same in the file as on the command line.
func (f *File) applyNode(node *yaml.Node, flags *pflag.FlagSet, flag *pflag.Flag) error {
	items := []*yaml.Node{resolveAlias(node)}
	_, isList := flag.Value.(pflag.SliceValue)
	if isList && items[0].Kind == yaml.SequenceNode {
		items = items[0].Content
	}
	for _, item := range items {
		if item = resolveAlias(item); item.Kind != yaml.ScalarNode || item.Tag == "!!null" {
			return f.newError(item, "key %q needs one value", flag.Name)
		}
		value := item.Value
		if isList {
			value = strings.ReplaceAll(value, ", ", ",")
		}
		if err := flags.Set(flag.Name, value); err != nil {
			return f.newError(item, "%v", err)
		}
	}
	return flags.SetAnnotation(flag.Name, sourceAnnotation, []string{fmt.Sprintf("%s:%d", f.path, node.Line)})
}

// AddSource prefixes err with the line or the variable from which Apply has set the flag that its message starts with.
// The ranges of the values are checked only after Apply.
func AddSource(err error, flags *pflag.FlagSet) error {
	if err == nil {
		return nil
	}
	if match := flagPattern.FindStringSubmatch(err.Error()); match != nil {
		if flag := flags.Lookup(match[1]); flag != nil && flag.Annotations[sourceAnnotation] != nil {
			return fmt.Errorf("%s: %w", flag.Annotations[sourceAnnotation][0], err)
		}
	}
	return err
}

func resolveAlias(node *yaml.Node) *yaml.Node {
	if node.Kind == yaml.AliasNode {
		return node.Alias
	}
	return node
}

// GetVariableName returns the environment variable of a key in section, which is empty for the top level.
func GetVariableName(section, key string) string {
	return "DUPLEXFS_" + strings.ToUpper(strings.ReplaceAll(strings.TrimPrefix(section+"_"+key, "_"), "-", "_"))
}
