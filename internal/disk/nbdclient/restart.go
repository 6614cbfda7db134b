package nbdclient

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"log/slog"
	"slices"
	"time"

	"github.com/leasefs/leasefs/internal/wait"
)

// A server keeps neither sessions nor switches across a restart. While it has not switched an export, it admits a resumed
// session provisionally, without write access. The client then:
//
//  1. checks the stripe's identity, before any other request;
//  2. withholds its writes, and checks that its latest acknowledged ones are still stored;
//  3. asks its Owner, after it has learned the ID of the server process;
//  4. resumes again with that ID, upon which the server switches the export on, unless it has switched it by then.
//
// A fence first ends the membership and then switches the export off. If an earlier process has done that, step 3
// fails. If this one does, it refuses step 4 or revokes its result. So a fenced member never regains write access.

// Owner is the member that writes through a Disk.
type Owner interface {
	// ConfirmMembership reports true only if no fence of the member had started before the call.
	ConfirmMembership(ctx context.Context) (isMember bool, err error)
	// IsBlockInUse reports true only if no other member can have replaced the block at offset, which this one has written age ago.
	IsBlockInUse(ctx context.Context, offset int64, age time.Duration) (bool, error)
}

const (
	// recentWriteCount is how many acknowledged writes a connection can check after a restart.
	recentWriteCount = 64
	// minDataOffset follows the blocks that a member rewrites each second, whose records would displace those of its data.
	minDataOffset = 1 << 20
)

var (
	errNoIdentity     = errors.New("the server has restarted, and its stripe has no label to check")
	errMembershipLost = errors.New("the server has restarted, and this node has lost its membership")
	errWriteLost      = errors.New("the server has restarted with an older copy of its disk")
	errNewOwner       = errors.New("a member has joined")
	errConfirmed      = errors.New("the restarted server is to switch this node on")
)

// stripeIdentity is the content of one byte range, which no other stripe or volume has there.
type stripeIdentity struct {
	offset int64
	value  []byte
}

// writeRecord describes a write of length bytes at stripeOffset, which is diskOffset of the whole disk.
type writeRecord struct {
	stripeOffset, diskOffset int64
	length                   int
	// checksum covers the first block.
	checksum uint32
	// startedAt is the result of wait.GetMonotonicTime.
	startedAt time.Duration
}

func computeFirstChecksum(buffer []byte) uint32 {
	return crc32.ChecksumIEEE(buffer[:min(len(buffer), labelBlockBytes)])
}

func (w writeRecord) overlapsFirstBlockOf(other writeRecord) bool {
	return w.stripeOffset < other.stripeOffset+labelBlockBytes && other.stripeOffset < w.stripeOffset+int64(w.length)
}

// SetOwner lets the current sessions regain their write access after the restart of a server, while owner is a member.
func (d *Disk) SetOwner(owner Owner) {
	for _, c := range d.current.Load().stripes {
		c.mutex.Lock()
		l := c.link
		c.owner = owner
		if c.mutex.Unlock(); l != nil && l.isProvisional {
			l.stream.Close(errNewOwner)
		}
	}
}

// SetVolumeID names the bytes at offset that identify a disk of one stripe. The labels identify several.
func (d *Disk) SetVolumeID(offset int64, id []byte) {
	if stripes := d.current.Load().stripes; len(stripes) == 1 {
		stripes[0].identity.Store(&stripeIdentity{offset, id})
	}
}

// checkIdentity is step 1. No other request may have been sent to server.
func (c *connection) checkIdentity(server io.ReadWriter, export exportInfo) error {
	identity := c.identity.Load()
	switch {
	case identity == nil:
		return errNoIdentity
	case export.description.NodeName != c.export.description.NodeName:
		return fmt.Errorf("the port now has the export of node %q, expected %q", export.description.NodeName, c.export.description.NodeName)
	case export.size < c.export.size:
		return fmt.Errorf("the server's disk has shrunk from %d to %d bytes", c.export.size, export.size)
	}
	read := request{command: commandRead, buffer: make([]byte, len(identity.value)), offset: identity.offset}
	header, reply := read.encodeHeader(0), make([]byte, replyHeaderBytes)
	if _, err := server.Write(header[:]); err != nil {
		return err
	} else if _, err := io.ReadFull(server, reply); err != nil {
		return err
	} else if errno := binary.BigEndian.Uint32(reply[4:]); errno != 0 {
		return fmt.Errorf("read the stripe's label: NBD error %d", errno)
	} else if _, err := io.ReadFull(server, read.buffer); err != nil {
		return err
	} else if !bytes.Equal(read.buffer, identity.value) {
		return fmt.Errorf("the server's disk now belongs to volume or stripe %x, expected %x", read.buffer, identity.value)
	}
	return nil
}

// confirmAccess is steps 2 and 3. It ends l, so that resumeSession continues with step 4 or starts again.
func (c *connection) confirmAccess(ctx context.Context, l *link, owner Owner, serverID string) {
	err := c.checkRecentWrites(ctx, owner)
	if err == nil {
		var isMember bool
		if isMember, err = owner.ConfirmMembership(ctx); err == nil && !isMember {
			err = errMembershipLost
		}
	}
	switch {
	case ctx.Err() != nil: // The link has ended, so the checks may have reached another server.
	case errors.Is(err, errWriteLost) || errors.Is(err, errMembershipLost):
		slog.Error("cannot resume the connection to an NBD server", "server", c.address, "error", err)
		c.close(err)
	case err != nil:
		l.stream.Close(err)
	default:
		c.confirmedServerID.Store(&serverID)
		l.stream.Close(errConfirmed)
	}
}

// checkRecentWrites keeps owner from finishing a file whose blocks a copy or a rollback of the stripe lacks.
func (c *connection) checkRecentWrites(ctx context.Context, owner Owner) error {
	for _, write := range c.listStoredWrites() {
		block := make([]byte, min(write.length, labelBlockBytes))
		if err := c.sendRequest(commandRead, block, write.stripeOffset).waitForReply(); err != nil {
			return err
		} else if computeFirstChecksum(block) == write.checksum {
			continue
		} else if isInUse, err := owner.IsBlockInUse(ctx, write.diskOffset, wait.GetMonotonicTime()-write.startedAt); err != nil {
			return err
		} else if isInUse {
			return fmt.Errorf("%w, which lacks the acknowledged write at offset %d", errWriteLost, write.stripeOffset)
		}
	}
	return nil
}

// listStoredWrites returns the recent writes whose first block no later write of this session may have replaced.
func (c *connection) listStoredWrites() (stored []writeRecord) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var later []writeRecord
	for _, r := range c.pending {
		later = append(later, r.record)
	}
	for age := 1; age <= min(c.writeCount, recentWriteCount); age++ {
		write := c.recentWrites[(c.writeCount-age)%recentWriteCount]
		if !slices.ContainsFunc(later, func(other writeRecord) bool { return other.overlapsFirstBlockOf(write) }) {
			stored = append(stored, write)
		}
		later = append(later, write)
	}
	return stored
}

// recordWrite requires mutex. A failed write leaves its range undefined, so it ends the records.
func (c *connection) recordWrite(write writeRecord, isStored bool) {
	if write.diskOffset < minDataOffset {
		return
	}
	c.recentWrites[c.writeCount%recentWriteCount] = write
	if c.writeCount++; !isStored {
		c.writeCount = 0
	}
}
