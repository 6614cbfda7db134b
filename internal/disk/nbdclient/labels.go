package nbdclient

import (
	"encoding/binary"
	"errors"
	"fmt"
)

// Each stripe of a striped disk has a label, in the first block of its unit in the label row. That row follows the
// end that the volume had when it was labeled, so labeling moves no data. A copy of stripe 0's label, in block 1 of
// the disk, locates the row.
const (
	labelMagic      = "LFSLABEL"
	labelBlockBytes = 4096
	locatorOffset   = labelBlockBytes
)

// ErrNoLabelRow means that a volume ends in the last row of its disk.
var ErrNoLabelRow = errors.New("the stripes have no room for their labels: enlarge each by 256 KiB")

// label is stored in little-endian byte order.
type label struct {
	Magic                    [len(labelMagic)]byte
	DiskID                   [16]byte
	StripeIndex, StripeCount uint32
	Row                      int64
}

func readLabel(stripe *connection, offset int64) (stored label, err error) {
	if offset > stripe.export.size-labelBlockBytes {
		return stored, nil
	}
	block := make([]byte, labelBlockBytes)
	if err := stripe.sendRequest(commandRead, block, offset).waitForReply(); err != nil {
		return stored, fmt.Errorf("read a stripe's label: %w", err)
	}
	_, err = binary.Decode(block, binary.LittleEndian, &stored)
	return stored, err
}

func (c *connection) setLabel(stored label) {
	value, _ := binary.Append(nil, binary.LittleEndian, stored) // A label has a fixed size.
	c.identity.Store(&stripeIdentity{stored.Row * StripeUnit, value})
}

// HasLocator reports whether read returns the copy of a label of diskID in block 1. block is an aligned buffer of 4,096 bytes.
func HasLocator(read func(block []byte, offset int64) error, block []byte, diskID [16]byte) (bool, error) {
	if err := read(block, locatorOffset); err != nil {
		return false, fmt.Errorf("read a stripe's label: %w", err)
	}
	var stored label
	_, err := binary.Decode(block, binary.LittleEndian, &stored)
	return string(stored.Magic[:]) == labelMagic && stored.DiskID == diskID, err
}

// blockWriter durably writes block at an offset of one stripe.
type blockWriter func(stripeIndex int, offset int64, block []byte) error

func writeLabel(write blockWriter, stripeIndex int, offset int64, stored label) error {
	block := make([]byte, labelBlockBytes)
	_, err := binary.Encode(block, binary.LittleEndian, stored)
	if err == nil {
		err = write(stripeIndex, offset, block)
	}
	if err != nil {
		return fmt.Errorf("write a stripe's label: %w", err)
	}
	return nil
}

// readLabels sets labelRow and labelErr. It returns only I/O errors, because a format replaces wrong labels.
func (s *stripeSet) readLabels() error {
	expected, err := readLabel(s.stripes[0], locatorOffset)
	if err != nil || string(expected.Magic[:]) != labelMagic {
		return err
	}
	if int(expected.StripeCount) != len(s.stripes) {
		s.labelErr = fmt.Errorf("the volume has %d stripes, but the disk lists %d", expected.StripeCount, len(s.stripes))
		return nil
	}
	if expected.Row <= 0 || expected.Row >= s.countRows() {
		s.labelErr = fmt.Errorf("the labels are in row %d, but the smallest stripe has %d rows of 256 KiB", expected.Row, s.countRows())
		return nil
	}
	s.labelRow = expected.Row
	for index, stripe := range s.stripes {
		actual, err := readLabel(stripe, s.labelRow*StripeUnit)
		if err != nil {
			return err
		}
		if expected.StripeIndex = uint32(index); actual == expected {
			stripe.setLabel(expected)
			continue
		}
		content := "no stripe of this volume"
		if actual.DiskID == expected.DiskID {
			content = fmt.Sprintf("stripe %d", actual.StripeIndex)
		}
		s.labelErr = errors.Join(s.labelErr, fmt.Errorf("the --disk of NBD server %s holds %s, expected stripe %d", stripe.address, content, index))
	}
	return nil
}

// CheckLabels returns an error if a stripe's label shows that it belongs to another disk or index.
func (d *Disk) CheckLabels() error { return d.current.Load().labelErr }

// LacksLabels reports whether the disk had several stripes and no labels at the latest connect or WriteLabels.
func (d *Disk) LacksLabels() bool {
	set := d.current.Load()
	return len(set.stripes) > 1 && set.labelRow == 0
}

// WriteMissingLabels is WriteLabels, unless any node has labeled the disk by now. A volume cannot grow while a member
// finds no labels, so all such callers pass the same usedBytes. write takes offsets of the disk without labels.
func (d *Disk) WriteMissingLabels(diskID [16]byte, usedBytes int64, write func(offset int64, segments [][]byte) error) error {
	if !d.LacksLabels() {
		return nil
	}
	previous := d.current.Load()
	set := *previous
	if err := set.readLabels(); err != nil || set.labelErr != nil {
		return errors.Join(err, set.labelErr)
	} else if set.labelRow == 0 {
		return d.writeLabels(diskID, usedBytes, func(stripeIndex int, offset int64, block []byte) error {
			return write(offset/StripeUnit*set.getRowBytes()+int64(stripeIndex)*StripeUnit+offset%StripeUnit, [][]byte{block})
		})
	}
	d.current.CompareAndSwap(previous, &set) // A concurrent Reconnect reads the labels itself.
	return nil
}

// GetFormatSize returns the size that the disk has once it is labeled.
func (d *Disk) GetFormatSize() int64 {
	set := *d.current.Load()
	set.labelRow = 1
	return set.getSize()
}

// WriteLabels labels the stripes after the first usedBytes of the disk, which keep their offsets unless the disk had
// labels. Calls with equal arguments write equal bytes, so several nodes may make them at once.
func (d *Disk) WriteLabels(diskID [16]byte, usedBytes int64) error {
	return d.writeLabels(diskID, usedBytes, func(stripeIndex int, offset int64, block []byte) error {
		return d.current.Load().stripes[stripeIndex].sendRequest(commandDurableWrite, block, offset).waitForReply()
	})
}

func (d *Disk) writeLabels(diskID [16]byte, usedBytes int64, write blockWriter) error {
	previous := d.current.Load()
	set := *previous
	set.labelRow, set.labelErr = 0, nil
	var locator label
	if len(set.stripes) > 1 {
		if set.labelRow = (usedBytes + set.getRowBytes() - 1) / set.getRowBytes(); set.labelRow >= set.countRows() {
			return ErrNoLabelRow
		}
		locator = label{Magic: [len(labelMagic)]byte([]byte(labelMagic)), DiskID: diskID, StripeCount: uint32(len(set.stripes)), Row: set.labelRow}
		for index := range set.stripes {
			own := locator
			own.StripeIndex = uint32(index)
			if err := writeLabel(write, index, set.labelRow*StripeUnit, own); err != nil {
				return err
			}
			set.stripes[index].setLabel(own)
		}
	}
	if err := writeLabel(write, 0, locatorOffset, locator); err != nil {
		return err
	}
	d.current.CompareAndSwap(previous, &set) // A concurrent Reconnect reads the labels itself.
	return nil
}
