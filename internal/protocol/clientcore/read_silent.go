package clientcore

// demoteSilent is told of each member that has nothing more. If that member has answered promptly and completes the
// drain, those that have kept the drain waiting without a word are demoted, so the next drain asks others in their
// place. When all members are slow, no answer is prompt and nobody is demoted.
func (d *drainer) demoteSilent(last *subscription) {
	if d.needed() > 0 || d.m.now.Sub(last.began) >= quietTime {
		return
	}
	for _, s := range d.open {
		if !s.heard && d.m.now.Sub(s.began) >= quietTime {
			d.m.section.demote(s.member, errSilent)
		}
	}
}
