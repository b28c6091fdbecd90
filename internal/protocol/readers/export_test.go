package readers

import "github.com/lanternet/lanternet/address"

func (r *Readers) Forget()                 { r.record.narrow(extent{}) }
func (r *Readers) Narrow(p address.Prefix) { r.record.narrow(extent{p, r.record.since}) }
func (r *Readers) Limit(reads int)         { r.record.limit = reads }
func (r *Readers) Count() int              { return r.record.count }
