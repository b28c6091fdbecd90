package mux

import (
	"maps"
	"time"
)

const (
	// DialTime lets a connection be tried three times. A firewall may drop them all, and say nothing.
	DialTime = 4 * time.Second
	// A node that could not be dialled is remembered for unreachedTime.
	unreachedTime = 10 * time.Minute
)

// Unreached reports whether the latest try to connect to a node has failed, or has taken over DialTime.
func (p *Pool) Unreached(url string) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if c := p.conns[url]; c != nil && c.connected.IsZero() && time.Since(c.dialled) >= DialTime {
		return true
	}
	return time.Since(p.unreached[url]) < unreachedTime
}

// Connected reports whether a node has answered on a connection that is still open.
func (p *Pool) Connected(url string) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.conns[url] != nil && p.conns[url].answered
}

// Connect starts a connection to a node, unless there is one.
func (p *Pool) Connect(url string) { p.begin(url, 0, nil).finish() }

func (p *Pool) noteDial(url string, err error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if err == nil {
		delete(p.unreached, url)
		return
	}
	if p.unreached == nil {
		p.unreached = map[string]time.Time{}
	}
	if p.unreached[url].IsZero() {
		maps.DeleteFunc(p.unreached, func(_ string, at time.Time) bool { return time.Since(at) >= unreachedTime })
	}
	p.unreached[url] = time.Now()
}
