// Package config owns the sources of a command's settings: flags, environment variables and the
// configuration file.
package config

import (
	"errors"
	"math"
	"strconv"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/spf13/pflag"
)

type byteCount int64

// BytesVar defines a flag that takes a size such as 512MiB.
func BytesVar(flags *pflag.FlagSet, target *int64, name string, defaultValue int64, usage string) {
	*target = defaultValue
	flags.Var((*byteCount)(target), name, usage)
}

func (b *byteCount) Set(text string) error {
	count, err := humanize.ParseBytes(text)
	if err != nil || count > math.MaxInt64 || strings.Contains(text, ",") { // ParseBytes reads 1,5GiB as 15GiB
		return errors.New("expected a size such as 512MiB")
	}
	*b = byteCount(count)
	return nil
}

func (b *byteCount) String() string {
	if *b > 0 && *b%(1<<20) == 0 {
		return strconv.FormatInt(int64(*b)>>20, 10) + "MiB"
	}
	return strconv.FormatInt(int64(*b), 10)
}

func (b *byteCount) Type() string { return "size" }
