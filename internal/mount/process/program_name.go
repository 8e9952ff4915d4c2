package process

import (
	"slices"
	"strings"
)

// IsTar reports whether t runs GNU tar or bsdtar, under one of their usual names.
func (t Thread) IsTar() bool {
	return slices.Contains([]string{"tar", "gtar", "bsdtar"}, strings.TrimSpace(string(t.readFile("comm"))))
}
