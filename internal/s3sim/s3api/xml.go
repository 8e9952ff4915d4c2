package s3api

import (
	"bytes"
	"encoding/xml"
	"strconv"
	"sync"
	"time"

	"duplexfs.dev/duplexfs/internal/s3sim/s3error"
)

const (
	xmlNamespace = ` xmlns="http://s3.amazonaws.com/doc/2006-03-01/"`
	// ownerID owns every bucket and object.
	ownerID = "duplexfs"
)

// xmlWriter builds a response. It replaces encoding/xml, whose reflection would dominate the cost
// of a listing.
type xmlWriter struct {
	bytes.Buffer
	openElements []string
}

var xmlWriters = sync.Pool{New: func() any { return new(xmlWriter) }}

func newXMLWriter(root, attributes string) *xmlWriter {
	w := xmlWriters.Get().(*xmlWriter)
	w.openElements = append(w.openElements, root)
	return w.writeStrings(xml.Header, "<", root, attributes, ">")
}

func (w *xmlWriter) release() {
	w.Reset()
	xmlWriters.Put(w)
}

// finish closes every element and returns the length of the document.
func (w *xmlWriter) finish() int {
	for len(w.openElements) > 0 {
		w.closeElement()
	}
	return w.Len()
}

func (w *xmlWriter) writeStrings(parts ...string) *xmlWriter {
	for _, part := range parts {
		w.WriteString(part)
	}
	return w
}

func (w *xmlWriter) openElement(name string) *xmlWriter {
	w.openElements = append(w.openElements, name)
	return w.writeStrings("<", name, ">")
}

func (w *xmlWriter) closeElement() *xmlWriter {
	name := w.openElements[len(w.openElements)-1]
	w.openElements = w.openElements[:len(w.openElements)-1]
	return w.writeStrings("</", name, ">")
}

func (w *xmlWriter) addText(name, text string) *xmlWriter {
	w.openElement(name)
	for index := range len(text) {
		if octet := text[index]; octet < ' ' || octet > '~' || octet == '<' || octet == '>' || octet == '&' {
			_ = xml.EscapeText(w, []byte(text)) // Writes to a bytes.Buffer do not fail.
			return w.closeElement()
		}
	}
	return w.writeStrings(text).closeElement()
}

func (w *xmlWriter) addOptionalText(name, text string) *xmlWriter {
	if text == "" {
		return w
	}
	return w.addText(name, text)
}

func (w *xmlWriter) addNumber(name string, number int64) *xmlWriter {
	w.openElement(name)
	w.Write(strconv.AppendInt(w.AvailableBuffer(), number, 10))
	return w.closeElement()
}

func (w *xmlWriter) addBool(name string, value bool) *xmlWriter {
	return w.addText(name, strconv.FormatBool(value))
}

// addTime writes a time with the one-second resolution of Amazon S3.
func (w *xmlWriter) addTime(name string, unixNanoseconds int64) *xmlWriter {
	w.openElement(name)
	formatted := time.Unix(0, unixNanoseconds).UTC().AppendFormat(w.AvailableBuffer(), time.RFC3339)
	w.Write(bytes.TrimSuffix(formatted, []byte("Z")))
	return w.writeStrings(".000Z").closeElement()
}

func (w *xmlWriter) addETag(etag string) *xmlWriter {
	return w.writeStrings("<ETag>&quot;", etag, "&quot;</ETag>")
}

func (w *xmlWriter) addOwner(name string) *xmlWriter {
	return w.openElement(name).addText("ID", ownerID).addText("DisplayName", ownerID).closeElement()
}

func decodeXML(document []byte, target any) error {
	if err := xml.Unmarshal(document, target); err != nil {
		return s3error.MalformedXML.Errorf("The XML document is malformed: %v.", err)
	}
	return nil
}
