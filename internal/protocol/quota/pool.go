package quota

import "container/list"

// Pool shares a fixed amount among accounts. When it is full, whoever holds
// the most makes room for those who hold less, so no few accounts can shut the others out.
type Pool[K comparable] struct {
	size, most, least int

	used     int
	accounts map[K]*account
	opened   uint64
}

type account struct {
	used   int
	holds  list.List // of *Hold, oldest first
	opened uint64    // orders accounts that hold the same
	close  func()
}

// Hold is what one call, connection or record has of a pool.
type Hold struct {
	// Evicted is called if the pool takes the hold back, after which it can take no more.
	Evicted func()

	used    int
	ended   bool
	account *account
	place   *list.Element
}

// NewPool returns a pool of some size, of which an account may have most. An account
// that would stay within least displaces even smaller ones, or a multitude could shut it out.
func NewPool[K comparable](size, most, least int) *Pool[K] {
	return &Pool[K]{size: size, most: most, least: least, accounts: map[K]*account{}}
}

// Used is how much of the pool is held.
func (p *Pool[K]) Used() int { return p.used }

// Held is how much of it an account has.
func (p *Pool[K]) Held(key K) int {
	if a := p.accounts[key]; a != nil {
		return a.used
	}
	return 0
}

// Take adds to a hold, and reports whether there was room. A hold always belongs to the same account.
func (p *Pool[K]) Take(key K, h *Hold, n int) bool {
	if h.ended || !p.makeRoom(key, n) {
		return false
	}
	if h.account == nil {
		h.account = p.open(key)
		h.place = h.account.holds.PushBack(h)
	}
	p.Give(h, -n)
	return true
}

// Give returns part of a hold.
func (p *Pool[K]) Give(h *Hold, n int) {
	if h.account != nil {
		h.used, h.account.used, p.used = h.used-n, h.account.used-n, p.used-n
	}
}

// Release ends a hold. It may be called again.
func (p *Pool[K]) Release(h *Hold) {
	p.Give(h, h.used)
	if a := h.account; a != nil {
		a.holds.Remove(h.place)
		if a.holds.Len() == 0 {
			a.close()
		}
	}
	h.account, h.ended = nil, true
}

func (p *Pool[K]) open(key K) *account {
	if p.accounts[key] == nil {
		p.opened++
		p.accounts[key] = &account{opened: p.opened, close: func() { delete(p.accounts, key) }}
	}
	return p.accounts[key]
}

// makeRoom evicts the newest holds of the largest accounts until n more fit.
func (p *Pool[K]) makeRoom(key K, n int) bool {
	own, wanted := p.accounts[key], n
	if own != nil {
		wanted += own.used
	}
	if wanted > p.most {
		return false
	}
	for p.used+n > p.size {
		largest := p.largest(own)
		if largest == nil || (largest.used <= wanted && wanted > p.least) {
			return false
		}
		victim := largest.holds.Back().Value.(*Hold)
		p.Release(victim)
		victim.Evicted()
	}
	return true
}

func (p *Pool[K]) largest(except *account) (largest *account) {
	for _, a := range p.accounts {
		switch {
		case a == except:
		case largest == nil, a.used > largest.used, a.used == largest.used && a.opened < largest.opened:
			largest = a
		}
	}
	return largest
}
