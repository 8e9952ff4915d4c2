package kv

// Overlay is a Txn that keeps its writes to itself. It is not safe for concurrent use.
type Overlay struct {
	base Reader
	// writes holds an empty value for each deleted key.
	writes *Memory
}

// NewOverlay returns an Overlay that starts with the content of base.
func NewOverlay(base Reader) *Overlay { return &Overlay{base, NewMemory()} }

// Get implements Reader.
func (o *Overlay) Get(key []byte) []byte {
	switch value := o.writes.Get(key); {
	case value == nil:
		return o.base.Get(key)
	case len(value) > 0:
		return value
	}
	return nil
}

// Scan implements Reader.
func (o *Overlay) Scan(start, end []byte, visit func(key, value []byte) bool) {
	var written []pair
	o.writes.Scan(start, end, func(key, value []byte) bool {
		written = append(written, pair{string(key), value})
		return true
	})
	continues := true
	visitNextWritten := func() {
		continues, written = len(written[0].value) == 0 || visit([]byte(written[0].key), written[0].value), written[1:]
	}
	o.base.Scan(start, end, func(key, value []byte) bool {
		for continues && len(written) > 0 && written[0].key < string(key) {
			visitNextWritten()
		}
		isReplaced := len(written) > 0 && written[0].key == string(key)
		continues = continues && (isReplaced || visit(key, value))
		return continues
	})
	for continues && len(written) > 0 {
		visitNextWritten()
	}
}

// Set implements Txn.
func (o *Overlay) Set(key, value []byte) { o.writes.Set(key, value) }

// Delete implements Txn.
func (o *Overlay) Delete(key []byte) { o.writes.Set(key, []byte{}) }

// AvailableBuffer implements Txn.
func (*Overlay) AvailableBuffer() []byte { return nil }
