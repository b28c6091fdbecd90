package chain

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/lanternet/lanternet/internal/textfile"
	"github.com/lanternet/lanternet/quorum"
)

// The versions of the network file's format. A file has the earliest that has all the fields which it uses.
const fileVersion, fileVersionWithLogs, fileVersionWithRegister = 2, 3, 4

// networkFile is a Network as people read it.
type networkFile struct {
	Version   int        `json:"version"`
	Name      string     `json:"name"`
	Founded   time.Time  `json:"founded"`
	Params    fileParams `json:"params"`
	Founders  []Node     `json:"founders"`
	Revisions []Revision `json:"revisions"`
}

type fileRevision struct {
	Number           uint64          `json:"number"`
	Expires          time.Time       `json:"expires"`
	Retires          time.Time       `json:"retires"`
	Threshold        int             `json:"threshold"`
	Anchors          []Anchor        `json:"anchors"`
	OfflineThreshold int             `json:"offline_threshold"`
	Offline          quorum.Roster   `json:"offline"`
	LeastWire        int             `json:"least_wire"`
	Admission        hexBytes        `json:"admission,omitempty"`
	Logs             []LogHead       `json:"logs,omitempty"`
	Register         bool            `json:"register,omitempty"`
	Signatures       []fileSignature `json:"signatures,omitempty"`
}

type fileSignature struct {
	Key       quorum.PublicKey `json:"key"`
	Signature hexBytes         `json:"signature"`
}

type hexBytes []byte

// MarshalText implements encoding.TextMarshaler.
func (b hexBytes) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, b), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (b *hexBytes) UnmarshalText(text []byte) (err error) {
	*b, err = hex.AppendDecode(nil, text)
	return err
}

// MarshalJSON writes a revision as the network file has it.
func (r Revision) MarshalJSON() ([]byte, error) {
	f := fileRevision{
		r.Number, asEncoded(r.Expires), asEncoded(r.Retires), r.Threshold, r.Anchors,
		r.OfflineThreshold, r.Offline, r.LeastWire, r.Admission, r.Logs, r.Register, nil,
	}
	for _, e := range r.Signatures {
		f.Signatures = append(f.Signatures, fileSignature{e.Key, e.Signature[:]})
	}
	return json.Marshal(f)
}

// UnmarshalJSON implements json.Unmarshaler, and refuses unknown fields.
func (r *Revision) UnmarshalJSON(text []byte) error {
	var f fileRevision
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&f); err != nil {
		return err
	}
	if f.Expires.UnixMilli() < 0 || f.Retires.UnixMilli() < 0 || len(f.Signatures) > maxEndorsements {
		return fmt.Errorf("revision %d lacks one of its times, or has too many signatures", f.Number)
	}
	*r = Revision{Terms: Terms{
		f.Number, Millis(f.Expires), Millis(f.Retires), f.Anchors, f.Threshold,
		f.Offline, f.OfflineThreshold, f.LeastWire, f.Admission, f.Logs, f.Register,
	}}
	for _, s := range f.Signatures {
		if len(s.Signature) != len(quorum.Signature{}) {
			return errors.New("a signature must have 128 hexadecimal digits")
		}
		r.Signatures = append(r.Signatures, Endorsement{s.Key, quorum.Signature(s.Signature)})
	}
	return nil
}

// asEncoded returns the time that the canonical encoding has for t.
func asEncoded(t time.Time) time.Time { return time.UnixMilli(max(t.UnixMilli(), 0)).UTC() }

type fileParams struct {
	Lifetime   duration `json:"lifetime"`
	Renewal    duration `json:"renewal"`
	Grace      duration `json:"grace"`
	Skew       duration `json:"skew"`
	Silence    duration `json:"silence"`
	Batch      duration `json:"batch"`
	MinSeats   int      `json:"min_seats"`
	MaxSeats   int      `json:"max_seats"`
	SplitSeats int      `json:"split_seats"`
}

type duration struct{ time.Duration }

// MarshalText writes "6h" where Go would write "6h0m0s".
func (d duration) MarshalText() ([]byte, error) {
	switch {
	case d.Duration > 0 && d.Duration%time.Hour == 0:
		return fmt.Appendf(nil, "%dh", d.Duration/time.Hour), nil
	case d.Duration > 0 && d.Duration%time.Minute == 0:
		return fmt.Appendf(nil, "%dm", d.Duration/time.Minute), nil
	}
	return []byte(d.String()), nil
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (d *duration) UnmarshalText(text []byte) (err error) {
	d.Duration, err = time.ParseDuration(string(text))
	return err
}

// ParseNetwork reads a network file. An unknown field is an error, since a
// misspelt one would otherwise give another network without a word.
func ParseNetwork(file []byte) (*Network, error) {
	file = textfile.Decode(file)
	// Another format would fail on its fields, but its version says more.
	var mark struct{ Version int }
	if json.Unmarshal(file, &mark) == nil && (mark.Version < fileVersion || mark.Version > fileVersionWithRegister) {
		return nil, fmt.Errorf("network file: its version is %d, and this program reads versions %d to %d",
			mark.Version, fileVersion, fileVersionWithRegister)
	}
	if len(bytes.TrimSpace(file)) == 0 {
		return nil, errors.New("network file: it is empty")
	}
	var f networkFile
	decoder := json.NewDecoder(bytes.NewReader(file))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&f); err != nil {
		return nil, fmt.Errorf("network file: %w", err)
	}
	if _, err := decoder.Token(); !errors.Is(err, io.EOF) {
		return nil, errors.New("network file: something follows its end")
	}
	if len(f.Revisions) == 0 || len(f.Revisions[0].Signatures) > 0 {
		return nil, errors.New("network file: it must have a first revision, without signatures")
	}
	p := f.Params
	n, err := NewNetwork(Charter{
		Name: f.Name, Founded: f.Founded, Founders: f.Founders, First: f.Revisions[0].Terms,
		Params: Params{
			p.Lifetime.Duration, p.Renewal.Duration, p.Grace.Duration, p.Skew.Duration, p.Silence.Duration, p.Batch.Duration,
			p.MinSeats, p.MaxSeats, p.SplitSeats,
		},
	}, quorum.Ed25519())
	if err != nil {
		return nil, err
	}
	for i := 1; i < len(f.Revisions); i++ {
		if f.Revisions[i].Number != uint64(i+1) {
			return nil, errors.New("network file: its revisions must be numbered in order")
		}
		if n, err = n.Revise(&f.Revisions[i]); err != nil {
			return nil, fmt.Errorf("network file: %w", err)
		}
	}
	return n, nil
}

// File returns the network file that ParseNetwork reads.
func (n *Network) File() []byte {
	p, version := n.Params, fileVersion
	if slices.ContainsFunc(n.revisions, func(r Revision) bool { return len(r.Logs) > 0 }) {
		version = fileVersionWithLogs
	}
	if slices.ContainsFunc(n.revisions, func(r Revision) bool { return r.Register }) {
		version = fileVersionWithRegister
	}
	file, err := json.MarshalIndent(networkFile{
		Version: version, Name: n.Name, Founded: n.Founded, Founders: n.Founders, Revisions: n.revisions,
		Params: fileParams{
			duration{p.Lifetime}, duration{p.Renewal}, duration{p.Grace}, duration{p.Skew}, duration{p.Silence}, duration{p.Batch},
			p.MinSeats, p.MaxSeats, p.SplitSeats,
		},
	}, "", "  ")
	if err != nil {
		panic(err) // a checked charter has nothing that JSON cannot say
	}
	return append(file, '\n')
}
