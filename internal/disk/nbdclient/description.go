package nbdclient

import (
	"encoding/binary"
	"fmt"
	"io"
	"strings"
)

const (
	optionInfo       = 6
	infoDescription  = 2
	replyTypeAck     = 1
	replyTypeInfo    = 3
	replyFlagError   = 1 << 31
	maxInfoBytes     = 8 << 10
	descriptionLabel = "leasefs"
)

// ExportDescription is what "leasefs fence nbd-server" tells each client about its export.
type ExportDescription struct {
	// ServerID is random for each server process, whose control port reports it too.
	ServerID string
	// NodeName is the name whose switch controls the export's writes.
	NodeName string
}

// Encode returns the text for NBD_INFO_DESCRIPTION.
func (e ExportDescription) Encode() string {
	return descriptionLabel + " " + e.ServerID + " " + e.NodeName
}

// requestDescription returns the zero value for another NBD server, and for an export that does not exist.
func requestDescription(socket io.ReadWriter, exportName string) (description ExportDescription, err error) {
	data := append(binary.BigEndian.AppendUint32(nil, uint32(len(exportName))), exportName...)
	data = binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint16(data, 1), infoDescription)
	if err := sendOption(socket, optionInfo, data); err != nil {
		return description, err
	}
	for {
		var header optionReplyHeader
		if err := binary.Read(socket, binary.BigEndian, &header); err != nil {
			return description, err
		} else if header.Length > maxInfoBytes {
			return description, fmt.Errorf("the reply has %d bytes, expected at most %d", header.Length, maxInfoBytes)
		}
		info := make([]byte, header.Length)
		if _, err := io.ReadFull(socket, info); err != nil || header.Type == replyTypeAck || header.Type&replyFlagError != 0 {
			return description, err
		}
		if header.Type == replyTypeInfo && len(info) >= 2 && binary.BigEndian.Uint16(info) == infoDescription {
			if fields := strings.SplitN(string(info[2:]), " ", 3); len(fields) == 3 && fields[0] == descriptionLabel {
				description = ExportDescription{ServerID: fields[1], NodeName: fields[2]}
			}
		}
	}
}
