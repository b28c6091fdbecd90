package trust

import "github.com/lanternet/lanternet/chain"

// SeekSeconds does what one attempt of a fetch does if answers show that some keys, in turn, lack a second trail.
func (t *Trust) SeekSeconds(keys ...chain.Ref) {
	f := new(fetch)
	for _, key := range keys {
		t.fetcher.seekSecond(f, key)
	}
}
