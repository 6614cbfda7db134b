package nbdserver

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
)

// The fixed newstyle negotiation of the NBD protocol, after NBD_OPT_STARTTLS.
const (
	optionMagic      = 0x49484156454f5054
	optionReplyMagic = 0x3e889045565a9
	maxOptionBytes   = 64 << 10

	optionExportName = 1
	optionAbort      = 2
	optionInfo       = 6
	optionGo         = 7

	replyAck           = 1
	replyInfo          = 3
	replyUnsupported   = 1<<31 | 1
	replyInvalid       = 1<<31 | 3
	replyUnknownExport = 1<<31 | 6

	infoExport      = 0
	infoDescription = 2

	clientFlagNoZeroes = 1 << 1
	paddingBytes       = 124
	// transmissionFlags is NBD_FLAG_HAS_FLAGS, NBD_FLAG_SEND_FLUSH and NBD_FLAG_SEND_FUA.
	transmissionFlags = 1 | 1<<2 | 1<<3
)

var errAborted = errors.New("the client has ended the negotiation")

// negotiateExport answers options until the client has selected the export.
func (c *Connection) negotiateExport(clientFlags uint32) error {
	exportInfo := binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint64(nil, uint64(c.size)), transmissionFlags)
	for {
		option, data, err := readOption(c.input)
		if err != nil {
			return err
		}
		switch option {
		case optionExportName:
			if string(data) != c.export.Name {
				return fmt.Errorf("the client requests export %q, expected %q", data, c.export.Name)
			} else if clientFlags&clientFlagNoZeroes == 0 {
				exportInfo = append(exportInfo, make([]byte, paddingBytes)...)
			}
			_, err = c.session.Write(exportInfo)
			return err
		case optionAbort:
			return errors.Join(errAborted, c.sendOptionReply(option, replyAck, nil))
		case optionInfo, optionGo:
			var isKnown bool
			if isKnown, err = c.describeExport(option, data, exportInfo); err == nil && isKnown && option == optionGo {
				return nil
			}
		default:
			err = c.sendOptionReply(option, replyUnsupported, nil)
		}
		if err != nil {
			return err
		}
	}
}

func readOption(input io.Reader) (option uint32, data []byte, err error) {
	var header struct {
		Magic          uint64
		Option, Length uint32
	}
	if err := binary.Read(input, binary.BigEndian, &header); err != nil {
		return 0, nil, err
	} else if header.Magic != optionMagic || header.Length > maxOptionBytes {
		return 0, nil, fmt.Errorf("an option has magic %#x and %d bytes, expected %#x and at most %d", header.Magic, header.Length, optionMagic, maxOptionBytes)
	}
	data = make([]byte, header.Length)
	_, err = io.ReadFull(input, data)
	return header.Option, data, err
}

// describeExport answers NBD_OPT_INFO or NBD_OPT_GO. It ignores the list of requested items, as the protocol allows.
func (c *Connection) describeExport(option uint32, data, exportInfo []byte) (isKnown bool, err error) {
	const nameLengthBytes, itemCountBytes = 4, 2
	if len(data) < nameLengthBytes || int64(binary.BigEndian.Uint32(data)) > int64(len(data)-nameLengthBytes-itemCountBytes) {
		return false, c.sendOptionReply(option, replyInvalid, nil)
	} else if string(data[nameLengthBytes:][:binary.BigEndian.Uint32(data)]) != c.export.Name {
		return false, c.sendOptionReply(option, replyUnknownExport, nil)
	}
	return true, errors.Join(
		c.sendOptionReply(option, replyInfo, append(binary.BigEndian.AppendUint16(nil, infoExport), exportInfo...)),
		c.sendOptionReply(option, replyInfo, append(binary.BigEndian.AppendUint16(nil, infoDescription), c.export.Description...)),
		c.sendOptionReply(option, replyAck, nil))
}

func (c *Connection) sendOptionReply(option, replyType uint32, data []byte) error {
	reply := binary.BigEndian.AppendUint64(nil, optionReplyMagic)
	for _, field := range []uint32{option, replyType, uint32(len(data))} {
		reply = binary.BigEndian.AppendUint32(reply, field)
	}
	_, err := c.session.Write(append(reply, data...))
	return err
}
