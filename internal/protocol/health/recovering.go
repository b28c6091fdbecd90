package health

import "time"

// Members that answer may still be too few to sign, if some wait to recover. Hellos are rare, and every handover halts
// the members for a moment. So that counts only once it has lasted, and the halted have been asked again.

// CheckSigners notes whether a quorum serves. Call it once a beat.
func (d *Detector) CheckSigners() {
	halted := d.haltedSigners()
	switch {
	case len(halted) == 0:
		d.short = time.Time{}
	case d.short.IsZero():
		d.short = d.env.Now
	case d.env.Now.Sub(d.short) >= d.env.Net.Params.Silence-2*d.Beat():
		for _, w := range halted {
			if w.asked.IsZero() {
				d.probe(w)
			}
		}
	}
}

// Recovering counts the members that are up and do not serve, if they have long left the section without a quorum.
func (d *Detector) Recovering() int {
	if d.short.IsZero() || d.env.Now.Sub(d.short) < d.env.Net.Params.Silence {
		return 0
	}
	return len(d.haltedSigners())
}

// haltedSigners returns the members that are up and do not serve, if the section has a quorum only with them.
func (d *Detector) haltedSigners() (halted []*watched) {
	if !d.standing.Listed() {
		return nil
	}
	members := d.term.Roster
	for _, member := range members {
		if w, ok := d.peers[member]; ok && w.halted && !d.overdue(member) {
			halted = append(halted, w)
		}
	}
	if up := len(members) - d.Down(members); up < members.Quorum() || up-len(halted) >= members.Quorum() {
		return nil
	}
	return halted
}
