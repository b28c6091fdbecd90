package api

import (
	"io"
	"time"
)

// A client has transferTime to send transferBytes of a request, or to take as many of a response. That is 70 kbit/s, so
// the largest crosses the slowest line beside other calls. The Guard bounds the memory that slow clients hold.
const (
	transferTime  = 30 * time.Second
	transferBytes = 256 << 10
)

// paced is a request whose deadline moves on with every transferBytes.
type paced struct {
	in io.Reader
	// setDeadline fails only where there is no socket, or the reading fails too.
	setDeadline func(time.Time) error
	read        int // since the deadline was set
}

func pace(in io.Reader, setDeadline func(time.Time) error) *paced {
	p := &paced{in: in, setDeadline: setDeadline}
	p.renew()
	return p
}

func (p *paced) renew() {
	p.read %= transferBytes
	_ = p.setDeadline(time.Now().Add(transferTime))
}

// Read sets no deadline at the end of a request, since an HTTP server would then cancel the call at that time.
func (p *paced) Read(data []byte) (int, error) {
	n, err := p.in.Read(data)
	p.read += n
	if p.read >= transferBytes && err == nil {
		p.renew()
	}
	return n, err
}
