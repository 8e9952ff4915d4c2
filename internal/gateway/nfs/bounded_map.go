package nfs

import "sync"

// boundedMap keeps at least the capacity/2 entries that were used last. It is safe for concurrent use.
type boundedMap[Key comparable, Value any] struct {
	capacity          int
	mutex             sync.Mutex
	current, previous map[Key]Value
}

func newBoundedMap[Key comparable, Value any](capacity int) *boundedMap[Key, Value] {
	return &boundedMap[Key, Value]{capacity: capacity, current: map[Key]Value{}}
}

func (m *boundedMap[Key, Value]) findValue(key Key) (value Value, isFound bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	value, isFound = m.current[key]
	if isFound {
		return value, true
	}
	value, isFound = m.previous[key]
	if isFound {
		m.addEntry(key, value)
	}
	return value, isFound
}

// takeValue is findValue that also deletes the entry.
func (m *boundedMap[Key, Value]) takeValue(key Key) (value Value, isFound bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	value, isFound = m.current[key]
	if !isFound {
		value, isFound = m.previous[key]
	}
	delete(m.current, key)
	delete(m.previous, key)
	return value, isFound
}

func (m *boundedMap[Key, Value]) setValue(key Key, value Value) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.addEntry(key, value)
}

func (m *boundedMap[Key, Value]) addEntry(key Key, value Value) {
	if len(m.current) >= m.capacity/2 {
		m.previous, m.current = m.current, map[Key]Value{}
	}
	m.current[key] = value
}
