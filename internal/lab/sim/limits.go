package sim

import (
	"log/slog"
	"reflect"
	"time"
	"unsafe"

	"github.com/lanternet/lanternet/chain"
)

// This file bounds what an honest node holds. Each bound is a fixed part, and a part that grows
// with what honest parties have done in the run. So whatever an attacker adds must fit in the first.

const (
	// Links that are yet to be proved may alone take 8 MB of memory.
	fixedMemory, fixedDisk = 12 << 20, 1 << 20
	// A letter may be in an outbox and in an inbox, each with its evidence. In memory it may be in several frames besides.
	letterOverhead           = 1 << 10
	diskCopies, memoryCopies = 2, 4
	// Every key of the network may be kept with its link. One that was made in the run comes with censuses and trails too.
	keyOverhead, linkOverhead = 2 << 10, 6 << 10
	// Measuring every node all the time would be most of a run's work.
	sampleEvery, sampled = 5 * time.Second, 2
)

// holdings checks the memory and disks of honest nodes: their size here, and their mail in boxes.go.
type holdings struct{ w *World }

// watchLimits measures a few nodes every so often, in turn, for a while.
func (h *holdings) watchLimits(span time.Duration) {
	next := 0
	for at := sampleEvery; at <= span; at += sampleEvery {
		h.w.after(at, func() {
			for range sampled {
				next = (next + 7) % len(h.w.nodes) // neighbours in the list are mostly in one section
				h.checkNode(h.w.nodes[next])
			}
		})
	}
}

// checkLimits measures every node.
func (h *holdings) checkLimits() {
	for _, n := range h.w.nodes {
		h.checkNode(n)
	}
}

func (h *holdings) checkNode(n *Node) {
	w := h.w
	if !n.Up() || n.hostile {
		return
	}
	mail := 0
	for _, l := range w.post.letters {
		mail += len(l.payload()) + letterOverhead
	}
	links := len(w.ledger.keys)*keyOverhead + len(w.ledger.links)*linkOverhead
	stored, held := n.disk.settled().size()-diskCopies*mail-links, footprint(n.machine)-memoryCopies*mail-links
	w.figures.Disk, w.figures.Memory = max(w.figures.Disk, stored), max(w.figures.Memory, held)
	if stored > fixedDisk {
		w.fail(Bounded, "%v has %d KiB on disk beyond what honest mail and links account for", n, stored>>10)
	}
	if held > fixedMemory {
		w.fail(Bounded, "%v has %d KiB in memory beyond what honest mail and links account for", n, held>>10)
	}
}

func (d *disk) size() (size int) {
	d.Scan(nil, []byte{0xff}, func(key, value []byte) bool {
		size += len(key) + len(value)
		return true
	})
	return size
}

// footprint adds up the memory that can be reached from a machine. The heap cannot be asked, since many nodes and
// runs share it. Reflection cannot see what a closure has captured, so that is left out, as is what the driver lends.
func footprint(machine any) int {
	return scales{}.behind(reflect.ValueOf(machine))
}

// scales holds the addresses that have been counted.
type scales map[unsafe.Pointer]bool

func (s scales) first(v reflect.Value) bool {
	at := v.UnsafePointer()
	if at == nil || s[at] {
		return false
	}
	s[at] = true
	return true
}

// lent reports whether a pointer of some type leads out of the machine, into the simulator or what all nodes share.
func lent(pointer reflect.Type) bool {
	t := pointer.Elem()
	return t.PkgPath() == reflect.TypeFor[World]().PkgPath() || t == reflect.TypeFor[chain.Network]() || t == reflect.TypeFor[slog.Logger]()
}

// flat reports whether a type is known to refer to nothing.
func flat(t reflect.Type) bool {
	return t.Kind() <= reflect.Complex128 || t.Kind() == reflect.Array && flat(t.Elem())
}

// behind returns the size of what a value refers to, without the value itself.
func (s scales) behind(v reflect.Value) (size int) {
	switch v.Kind() {
	case reflect.String:
		return v.Len()
	case reflect.Interface:
		return s.behind(v.Elem())
	case reflect.Pointer:
		if !lent(v.Type()) && s.first(v) {
			return int(v.Type().Elem().Size()) + s.behind(v.Elem())
		}
	case reflect.Struct:
		for i := range v.NumField() {
			size += s.behind(v.Field(i))
		}
	case reflect.Slice:
		if s.first(v) {
			return v.Cap()*int(v.Type().Elem().Size()) + s.elements(v)
		}
	case reflect.Array:
		return s.elements(v)
	case reflect.Map:
		if s.first(v) {
			return s.entries(v)
		}
	}
	return size
}

func (s scales) elements(list reflect.Value) (size int) {
	if !flat(list.Type().Elem()) {
		for i := range list.Len() {
			size += s.behind(list.Index(i))
		}
	}
	return size
}

func (s scales) entries(table reflect.Value) int {
	key, value := table.Type().Key(), table.Type().Elem()
	size := table.Len() * int(key.Size()+value.Size())
	if !flat(key) || !flat(value) {
		for entry := table.MapRange(); entry.Next(); {
			size += s.behind(entry.Key()) + s.behind(entry.Value())
		}
	}
	return size
}
