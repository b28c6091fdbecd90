package clientcore

// benchSilent is told of each member that has nothing more. If that member has answered promptly and completes the
// drain, those that have kept the drain waiting without a word are benched, so the next drain asks others in their place.
// When all members are slow, no answer is prompt and nobody is benched.
func (d *drainer) benchSilent(last *subscription) {
	if d.needed() > 0 || d.m.now.Sub(last.began) >= readPatience {
		return
	}
	for _, s := range d.open {
		if !s.heard && d.m.now.Sub(s.began) >= readPatience {
			d.m.section.bench(s.member, errMute)
		}
	}
}
