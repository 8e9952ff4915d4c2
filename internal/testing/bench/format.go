package bench

import (
	"fmt"
	"io"
	"strings"
	"text/tabwriter"

	"github.com/tidwall/gjson"
)

var punctuationReplacer = strings.NewReplacer(`":`, " ", `,"`, ", ", `"`, "", "{", "", "}", "")

// FormatReport renders a JSON object as a table with one row per value or innermost object.
func FormatReport(encoded []byte) string {
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	writeRows(table, "", gjson.ParseBytes(encoded))
	table.Flush()
	return text.String()
}

func writeRows(table io.Writer, namePrefix string, object gjson.Result) {
	for name, value := range object.ForEach {
		if value.IsObject() && strings.Count(value.Raw, "{") > 1 {
			writeRows(table, namePrefix+name.Str+".", value)
		} else {
			fmt.Fprintf(table, "%s\t%s\n", namePrefix+name.Str, punctuationReplacer.Replace(value.Raw))
		}
	}
}
