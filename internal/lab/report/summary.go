package report

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"errors"
	"io"
	"maps"
	"slices"
	"time"

	"github.com/lanternet/lanternet/chain"
	"github.com/lanternet/lanternet/internal/lab/check"
	"github.com/lanternet/lanternet/internal/lab/cost"
	"github.com/lanternet/lanternet/internal/lab/journey"
	"github.com/lanternet/lanternet/internal/lab/meter"
	"github.com/lanternet/lanternet/internal/lab/workload"
)

// Period is the length of a Window.
const Period = workload.Period

// MaxBytes bounds a written summary of one of a thousand hosts, so that all are easy to collect. Fewer have more each.
const MaxBytes, manyHosts = 54_000, 1000

// maxNotes keeps a report short when every host has something to say.
const maxNotes = 20

// Summary is one host's share of a run.
type Summary struct {
	Run         string // the same on all hosts of a run
	Host, Hosts int
	// Combined is set if the summary stands for several hosts.
	Combined *Combined `json:",omitempty"`
	// Unfinished says what the host was doing, unless this is its last word.
	Unfinished string
	// NotMade says what the host ran out of, if that ended its run.
	NotMade string `json:",omitempty"`
	// FirstOverdue is when the first message was scheduled that took longer than the deadline.
	FirstOverdue *time.Duration `json:",omitempty"`
	Violations   check.Violations
	// Gaps and Chains are there if the host is one of several, and so cannot judge them.
	Gaps    check.Gaps   `json:",omitzero"`
	Chains  check.Chains `json:",omitzero"`
	Notes   []string
	Windows []Window
	// Startup is what was used before time 0.
	Startup Counts
	// NodeWork and ClientWork were done in the windows.
	NodeWork, ClientWork cost.Work
	// Stretches cover all windows, in order. The first has no name.
	Stretches []Stretch
	// Links are those that honest nodes accepted.
	Links LinkSet
	// ForksOffered and ForksReported give the first window, by the start of the forked key's ID.
	ForksOffered, ForksReported map[string]int
	// Attacks holds each attacker's own counts.
	Attacks map[string]Counts
	// Journeys and Finishes say where the time went.
	Journeys journey.Log `json:",omitzero"`
	Finishes []Finish    `json:",omitempty"`

	// These are of the end of the run.
	Serving     []chain.Ref
	Stages      Counts
	Connections Histogram // of each node, with other nodes
}

// Combined says whose summaries have been added up in one.
type Combined struct {
	Hosts    []int // in order
	Finished int   // how many of them
}

// Stretch is the windows from First until the next stretch.
type Stretch struct {
	Name  string
	First int
	// ByCrossed holds the milliseconds to a receipt, by the number of sections on the path.
	ByCrossed []Histogram
}

// Window is the messages that were scheduled in one period, and what the nodes did in it.
type Window struct {
	Receipt, Read Histogram // milliseconds from the scheduled send
	Elsewhere     Histogram // the part of Receipt with neither end in the busiest recipient's section
	Busy          Histogram // the cores in use on each host, whatever used them
	SyncLength    Histogram // milliseconds, up to 41% too high
	Counts        Counts
	Kinds         meter.Kinds `json:",omitempty"`
	Receipts      int64       // that arrived in it, whenever their messages were scheduled
	InFlight      int64       // messages sent and without a receipt, at its end
	Limit         *Limit      `json:",omitempty"` // the first
	// These are maxima.
	Length        time.Duration // for which the nodes were measured
	Lag, FaultLag time.Duration
	Memory        Memory
	Crossed       int
}

// Memory is in bytes.
type Memory struct {
	Peak int64 // the most that one node has ever had resident
	// PSS is the most that one node had when it was looked at, with each page divided among the processes that share it.
	PSS    int64
	Runner int64 // the most that the process with the applications has ever had resident
}

// Raise keeps the greater of each figure.
func (m *Memory) Raise(other Memory) {
	*m = Memory{max(m.Peak, other.Peak), max(m.PSS, other.PSS), max(m.Runner, other.Runner)}
}

// Counts are figures that add up.
type Counts map[string]int64

// The counts from which a report works out its main figures. Any others are passed through.
const (
	Sent        = "sent"
	Delivered   = "delivered"
	CPU         = "cpu_ns"
	PacketCPU   = "packet_cpu_ns" // the part of CPU that was the hardware's price for packets
	Stolen      = "stolen_ns"     // from the nodes' cores, by a hypervisor
	RunnerCPU   = "runner_cpu_ns"
	PeerBytes   = "peer_bytes"
	APIBytes    = "api_bytes"
	Frames      = "frames"
	Syncs       = "fsyncs"
	Rounds      = "rounds"
	JointRounds = "joint_rounds"
	Retries     = "retries"
	Takeovers   = "takeovers"
	Handshakes  = "handshakes" // each counts at both ends
	Checks      = "signature_checks"
	Calls       = "calls"
	Links       = "links_received"
	Repeated    = "links_repeated"
	ProofBytes  = "proof_bytes"
	// ClientProofBytes and ClientLinks came to senders, with or for their receipts.
	ClientProofBytes = "client_proof_bytes"
	ClientLinks      = "client_links"
	// CoreTime is the time of all cores that a run may use, of which they were Idle for some.
	CoreTime = "core_ns"
	Idle     = "idle_ns"
	// NodeTime is the time of all nodes. The three after it are parts of that, and SendCPU is a part of CPU too.
	NodeTime = "node_ns"
	CPUWait  = "cpu_wait_ns"
	SyncWait = "sync_ns"
	SendCPU  = "send_cpu_ns"
	// ClientPackets passed between applications and nodes, either way.
	ClientPackets = "client_packets"
)

// Add adds other to c, sign times.
func (c *Counts) Add(other Counts, sign int64) {
	if *c == nil {
		*c = Counts{}
	}
	for name, n := range other {
		if (*c)[name] += sign * n; (*c)[name] == 0 {
			delete(*c, name)
		}
	}
}

// WindowAt returns the index of the window that holds a time since time 0.
func WindowAt(at time.Duration) int { return int(max(at, 0) / Period) }

// Window returns a window, adding those that are missing.
func (s *Summary) Window(i int) *Window { return grow(&s.Windows, i) }

// Crossing returns the histogram for paths of n sections, in the stretch that holds a window.
func (s *Summary) Crossing(window, n int) *Histogram {
	return grow(&s.Stretches[s.stretchOf(window)].ByCrossed, n)
}

func (s *Summary) stretchOf(window int) int {
	i := len(s.Stretches) - 1
	for s.Stretches[i].First > window {
		i--
	}
	return i
}

// Note adds a remark, unless it has been made or there are many.
func (s *Summary) Note(note string) {
	if len(s.Notes) == maxNotes {
		note = "and further notes"
	}
	if len(s.Notes) <= maxNotes && !slices.Contains(s.Notes, note) {
		s.Notes = append(s.Notes, note)
	}
}

func grow[T any](list *[]T, i int) *T {
	*list = append(*list, make([]T, max(0, i+1-len(*list)))...)
	return &(*list)[i]
}

func (w *Window) merge(other Window) {
	w.Receipt.merge(other.Receipt)
	w.Read.merge(other.Read)
	w.Elsewhere.merge(other.Elsewhere)
	w.Busy.merge(other.Busy)
	w.SyncLength.merge(other.SyncLength)
	w.Counts.Add(other.Counts, 1)
	w.Kinds.Add(other.Kinds, 1)
	w.Length = max(w.Length, other.Length)
	w.Receipts, w.InFlight = w.Receipts+other.Receipts, w.InFlight+other.InFlight
	w.Lag, w.FaultLag = max(w.Lag, other.Lag), max(w.FaultLag, other.FaultLag)
	w.Memory.Raise(other.Memory)
	w.Crossed = max(w.Crossed, other.Crossed)
	if w.Limit == nil || other.Limit != nil && other.Limit.At < w.Limit.At {
		w.Limit = other.Limit
	}
}

// NewSummary returns an empty summary.
func NewSummary(run string, host, hosts int) *Summary {
	return &Summary{
		Run: run, Host: host, Hosts: hosts, Links: LinkSet{}, Stages: Counts{}, Stretches: []Stretch{{}},
		ForksOffered: map[string]int{}, ForksReported: map[string]int{}, Attacks: map[string]Counts{},
	}
}

// Brief returns s without journeys and with few kinds of work, which is quick to write while messages are being timed.
func (s *Summary) Brief() *Summary {
	const kinds = 12
	brief := s.folded(kinds)
	brief.Journeys = journey.Log{}
	return &brief
}

// folded returns s with so many kinds of work in each window, and the rest as one.
func (s *Summary) folded(kinds int) Summary {
	short := *s
	short.Windows = slices.Clone(s.Windows)
	for i := range short.Windows {
		short.Windows[i].Kinds = fold(short.Windows[i].Kinds, kinds)
	}
	return short
}

// File returns s as gzipped JSON. One host's keeps within its share of the room. If need be it names fewer kinds of work.
// Then it leaves out its journeys, and then links, and so fails the run, since one of them might have had a rival.
func (s *Summary) File() []byte {
	short, room := *s, MaxBytes*max(manyHosts/s.Hosts, 1)
	file := short.pack()
	if s.Combined != nil {
		return file
	}
	for kinds := 64; len(file) > room && kinds > 0; file = short.pack() {
		kinds = kinds * 3 / 4
		short = s.folded(kinds)
	}
	if len(file) > room {
		short.Journeys, short.Notes = journey.Log{}, append(slices.Clip(s.Notes), "a host had no room for the messages that it followed")
		file = short.pack()
	}
	for keys := slices.Sorted(maps.Keys(s.Links)); len(file) > room && len(keys) > 0; file = short.pack() {
		keys, short.Links, short.Violations = keys[:len(keys)*3/4], LinkSet{}, check.Violations{}
		for _, key := range keys {
			short.Links[key] = s.Links[key]
		}
		short.Violations.Add(check.Broken, "host %d had room for only %d of its %d links", s.Host, len(keys), len(s.Links))
		short.Violations.Merge(s.Violations)
	}
	return file
}

func (s *Summary) pack() []byte {
	var file bytes.Buffer
	packed, _ := gzip.NewWriterLevel(&file, gzip.BestCompression) // the level is valid
	if err := errors.Join(json.NewEncoder(packed).Encode(s), packed.Close()); err != nil {
		panic(err) // there is nothing in it that JSON cannot say
	}
	return file.Bytes()
}

// ReadSummary reads a File.
func ReadSummary(r io.Reader) (*Summary, error) {
	packed, err := gzip.NewReader(r)
	if err != nil {
		return nil, err
	}
	s := new(Summary)
	return s, json.NewDecoder(packed).Decode(s)
}
