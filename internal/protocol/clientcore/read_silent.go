package clientcore

import "slices"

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

// further returns how many more members a slow drain asks. If over a third are silent and nobody has answered, an honest
// one is slow too. Each member runs its own round for the same letters, so beyond those they are added one by one.
func (d *drainer) further() int {
	heard := len(d.done) > 0 || slices.ContainsFunc(d.open, func(s *subscription) bool { return s.heard })
	more := max(d.neededNow(), len(d.open))
	if heard {
		return more
	}
	return max(min(more, d.m.section.witnesses()-len(d.open)), 1)
}
