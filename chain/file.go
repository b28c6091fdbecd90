package chain

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/lanternet/lanternet/quorum"
)

// fileVersion is the version of the network file's format.
const fileVersion = 1

// networkFile is a Charter as people read it.
type networkFile struct {
	Version   int        `json:"version"`
	Name      string     `json:"name"`
	Founded   time.Time  `json:"founded"`
	Params    fileParams `json:"params"`
	Threshold int        `json:"threshold"`
	Anchors   []Contact  `json:"anchors"`
	Founders  []Node     `json:"founders"`
}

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
	Difficulty int      `json:"difficulty"`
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
	var f networkFile
	decoder := json.NewDecoder(bytes.NewReader(file))
	decoder.DisallowUnknownFields()
	err := decoder.Decode(&f)
	// A later format fails on its new fields, but its version says more.
	if f.Version != fileVersion && (err == nil || f.Version != 0) {
		return nil, fmt.Errorf("network file: its version is %d, and this program reads version %d", f.Version, fileVersion)
	}
	if err != nil {
		return nil, fmt.Errorf("network file: %w", err)
	}
	if _, err := decoder.Token(); !errors.Is(err, io.EOF) {
		return nil, errors.New("network file: something follows its end")
	}
	p := f.Params
	return NewNetwork(Charter{
		Name: f.Name, Founded: f.Founded, Founders: f.Founders, Anchors: f.Anchors, Threshold: f.Threshold,
		Params: Params{
			p.Lifetime.Duration, p.Renewal.Duration, p.Grace.Duration, p.Skew.Duration, p.Silence.Duration, p.Batch.Duration,
			p.MinSeats, p.MaxSeats, p.SplitSeats, p.Difficulty,
		},
	}, quorum.Ed25519())
}

// File returns the network file that ParseNetwork reads.
func (n *Network) File() []byte {
	p := n.Params
	file, err := json.MarshalIndent(networkFile{
		Version: fileVersion, Name: n.Name, Founded: n.Founded, Threshold: n.Threshold, Anchors: n.Anchors, Founders: n.Founders,
		Params: fileParams{
			duration{p.Lifetime}, duration{p.Renewal}, duration{p.Grace}, duration{p.Skew}, duration{p.Silence}, duration{p.Batch},
			p.MinSeats, p.MaxSeats, p.SplitSeats, p.Difficulty,
		},
	}, "", "  ")
	if err != nil {
		panic(err) // a checked charter has nothing that JSON cannot say
	}
	return append(file, '\n')
}
