package bucket

import (
	"encoding/xml"
	"fmt"
	"reflect"
	"regexp"
)

// illegalCharacterPattern matches the characters that XML 1.0 forbids, and references to them.
var illegalCharacterPattern = regexp.MustCompile(
	`(?i)[\x00-\x08\x0b\x0c\x0e-\x1f\x{fffe}\x{ffff}]|` +
		`&#(x0*([0-8bcef]|1[0-9a-f]|fff[ef])|0*([0-8]|1[124-9]|2[0-9]|3[01]|6553[45]));`)

// unmarshalXML accepts a document that repeats a key with illegal characters, and replaces those with U+FFFD.
func unmarshalXML(document []byte, result any) error {
	if xml.Unmarshal(document, result) == nil {
		return nil
	}
	reflect.ValueOf(result).Elem().SetZero()
	return xml.Unmarshal(illegalCharacterPattern.ReplaceAll(document, []byte("\ufffd")), result)
}

func decodeXML(request *request, response *response, result any) error {
	if err := unmarshalXML(response.body, result); err != nil {
		return newTransportError(request, true, fmt.Errorf("decode the response: %w", err))
	}
	return nil
}
