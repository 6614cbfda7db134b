// Package proxy injects network faults on loopback: between the replicas of the key store, and
// between a node and the store. It needs no privileges.
package proxy

import (
	"context"
	"net"
	"sync"
)

// Gate controls one direction of a link. Data waits while the gate is blocked and arrives late,
// as it does when TCP retransmits after a partition. The zero value is not blocked.
//
// It is safe for concurrent use, and blocks may overlap: the gate opens when the last one ends.
type Gate struct {
	mutex      sync.Mutex
	blockCount int
	opened     chan struct{}
}

// Block blocks the gate until unblock is called.
func (g *Gate) Block() (unblock func()) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.blockCount++; g.blockCount == 1 {
		g.opened = make(chan struct{})
	}
	return sync.OnceFunc(func() {
		g.mutex.Lock()
		defer g.mutex.Unlock()
		if g.blockCount--; g.blockCount == 0 {
			close(g.opened)
			g.opened = nil
		}
	})
}

// Wait returns when the gate is open, or with an error when ctx ends first.
func (g *Gate) Wait(ctx context.Context) error {
	g.mutex.Lock()
	opened := g.opened
	g.mutex.Unlock()
	if opened == nil {
		return nil
	}
	select {
	case <-opened:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// gatedConnection passes what it reads through inbound, and what it writes through outbound.
type gatedConnection struct {
	net.Conn
	inbound, outbound *Gate
	lifetime          context.Context
	cancel            context.CancelFunc
}

func newGatedConnection(connection net.Conn, inbound, outbound *Gate) net.Conn {
	lifetime, cancel := context.WithCancel(context.Background())
	return &gatedConnection{connection, inbound, outbound, lifetime, cancel}
}

func (c *gatedConnection) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	if c.inbound.Wait(c.lifetime) != nil {
		return 0, net.ErrClosed
	}
	return count, err
}

func (c *gatedConnection) Write(buffer []byte) (int, error) {
	if c.outbound.Wait(c.lifetime) != nil {
		return 0, net.ErrClosed
	}
	return c.Conn.Write(buffer)
}

func (c *gatedConnection) Close() error {
	c.cancel()
	return c.Conn.Close()
}
