package merkle

import (
	"bytes"

	"github.com/lanternet/lanternet/internal/protocol/kv"
)

// cachedNodes is how many nodes one generation of a Cache holds, which is about 128 KiB.
const cachedNodes = 192

// Cache is a store of nodes that keeps those lately used in memory. Every operation on a tree reads its upper nodes
// again, and a walk reads each node several times. Nodes must be deleted only through the Cache.
type Cache struct {
	kv.Store
	young, old map[string][]byte
}

// NewCache returns an empty one.
func NewCache(disk kv.Store) *Cache { return &Cache{Store: disk} }

// Get implements kv.Store.
func (c *Cache) Get(key []byte) ([]byte, bool) {
	if value, ok := c.young[string(key)]; ok {
		return value, true
	}
	value, ok := c.old[string(key)]
	if !ok {
		value, ok = c.Store.Get(key)
	}
	if ok {
		c.keep(key, value)
	}
	return value, ok
}

// Put implements kv.Store. A key is the hash of its value, so one that is in memory is not written again.
func (c *Cache) Put(key, value []byte) {
	if c.young[string(key)] == nil && c.old[string(key)] == nil {
		c.Store.Put(key, value)
	}
	c.keep(key, bytes.Clone(value)) // the value may be a small part of a large frame
}

// Delete implements kv.Store.
func (c *Cache) Delete(key []byte) {
	delete(c.young, string(key))
	delete(c.old, string(key))
	c.Store.Delete(key)
}

func (c *Cache) keep(key, value []byte) {
	if c.young == nil || len(c.young) >= cachedNodes {
		c.young, c.old = map[string][]byte{}, c.young
	}
	c.young[string(key)] = value
}
