package meter

import (
	"encoding/json"
	"sync/atomic"
)

// Row is what one kind of work has taken.
type Row struct {
	Count int64
	// Frames and Bytes came in. A frame counts under its largest message.
	Frames, Bytes int64
	// FramesOut and BytesOut were sent in the course of the work. A frame counts under its first message.
	FramesOut, BytesOut int64
	CPU                 int64 // in microseconds
}

func (r *Row) columns() []*int64 {
	return []*int64{&r.Count, &r.Frames, &r.Bytes, &r.FramesOut, &r.BytesOut, &r.CPU}
}

// Plus returns r and other, sign times.
func (r Row) Plus(other Row, sign int64) Row {
	return Row{
		r.Count + sign*other.Count, r.Frames + sign*other.Frames, r.Bytes + sign*other.Bytes,
		r.FramesOut + sign*other.FramesOut, r.BytesOut + sign*other.BytesOut, r.CPU + sign*other.CPU,
	}
}

// MarshalJSON implements json.Marshaler. A summary has thousands of rows, so each is a bare list.
func (r Row) MarshalJSON() ([]byte, error) { return json.Marshal(r.columns()) }

// UnmarshalJSON implements json.Unmarshaler.
func (r *Row) UnmarshalJSON(data []byte) error { return json.Unmarshal(data, new(r.columns())) }

// Kinds are rows by name.
type Kinds map[string]Row

// Add adds other to k, sign times.
func (k *Kinds) Add(other Kinds, sign int64) {
	for name, row := range other {
		k.add(name, row, sign)
	}
}

func (k *Kinds) add(name string, row Row, sign int64) {
	if *k == nil {
		*k = Kinds{}
	}
	if sum := (*k)[name].Plus(row, sign); sum == (Row{}) {
		delete(*k, name)
	} else {
		(*k)[name] = sum
	}
}

// Other takes the kinds for which there is no room.
const Other = "other"

// Table is the rows of a process. It has no pointers, so another process can map it and read it at no cost to this one.
type Table struct {
	used  atomic.Int32
	slots [1024]slot // a node has about 300 kinds
}

type slot struct {
	count, frames, bytes, framesOut, bytesOut, nanoseconds atomic.Int64

	length int32
	name   [76]byte
}

func (s *slot) String() string { return string(s.name[:s.length]) }

// slot returns the slot of a name. Only one goroutine may call it.
func (t *Table) slot(name string) *slot {
	used := int(t.used.Load())
	if used >= len(t.slots)-1 {
		name = Other
	}
	name = name[:min(len(name), len(slot{}.name))]
	for i := range used {
		if s := &t.slots[i]; s.String() == name {
			return s
		}
	}
	s := &t.slots[used]
	s.length = int32(copy(s.name[:], name))
	t.used.Add(1)
	return s
}

// AddTo adds all that has been counted so far.
func (t *Table) AddTo(kinds *Kinds) {
	for i := range t.used.Load() {
		s := &t.slots[i]
		kinds.add(s.String(), Row{
			s.count.Load(), s.frames.Load(), s.bytes.Load(), s.framesOut.Load(), s.bytesOut.Load(), s.nanoseconds.Load() / 1000,
		}, 1)
	}
}
