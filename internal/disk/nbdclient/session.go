package nbdclient

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
)

// Both sides of optionSession are here. It is a private option, which follows the TLS handshake.
const (
	optionSession    = 0x4c465301
	replyTypeRefused = replyFlagError | 2 // NBD_REP_ERR_POLICY
	// replyTypeProvisional admits a session that the server does not know, without write access. leasefs 0.6 takes it for a refusal.
	replyTypeProvisional = replyFlagError | 0x4c4653
	// sessionBytes is the length of the option without SessionRequest.ConfirmedServerID.
	sessionBytes = 24
)

// errRefused means that the server has answered, and does not admit the session.
var errRefused = errors.New("the server refuses the connection")

// SessionRequest identifies one connection among those of a session. The zero value is that of another NBD client.
type SessionRequest struct {
	// ID is random.
	ID [16]byte
	// Attempt is 0 for the first connection, and grows with each attempt to resume the session.
	Attempt uint64
	// ConfirmedServerID, unless it is empty, asks that server process to switch on the export of a provisional session.
	ConfirmedServerID string
}

type optionHeader struct {
	Magic          [len(optionMagic)]byte
	Option, Length uint32
}

// requestSession returns nil once no request of the export's previous connection is running or can start.
func requestSession(server io.ReadWriter, request SessionRequest) (isProvisional bool, err error) {
	data := append(binary.BigEndian.AppendUint64(request.ID[:], request.Attempt), request.ConfirmedServerID...)
	if err := sendOption(server, optionSession, data); err != nil {
		return false, err
	}
	var header optionReplyHeader
	if err := binary.Read(server, binary.BigEndian, &header); err != nil {
		return false, fmt.Errorf("request the export, which the server withholds from an unknown certificate: %w", err)
	} else if header.Type == replyTypeAck || header.Type == replyTypeProvisional {
		return header.Type == replyTypeProvisional, nil
	}
	reason, err := io.ReadAll(io.LimitReader(server, int64(min(header.Length, maxInfoBytes))))
	return false, errors.Join(fmt.Errorf("%w: %q", errRefused, reason), err)
}

// ReadSessionRequest reads a client's first option after AcceptTLS. If that is another option, it returns
// the zero value and the bytes that it has consumed. Otherwise the caller must call AnswerSessionRequest.
func ReadSessionRequest(client io.Reader) (request SessionRequest, consumed []byte, err error) {
	var header optionHeader
	var headerBytes bytes.Buffer
	if err := binary.Read(io.TeeReader(client, &headerBytes), binary.BigEndian, &header); err != nil {
		return request, nil, fmt.Errorf("read the client's first option after the TLS handshake: %w", err)
	} else if header.Option != optionSession {
		return request, headerBytes.Bytes(), nil
	} else if header.Length < sessionBytes || header.Length > maxInfoBytes {
		return request, nil, fmt.Errorf("the session option has %d bytes, expected %d to %d", header.Length, sessionBytes, maxInfoBytes)
	}
	data := make([]byte, header.Length)
	_, err = io.ReadFull(client, data)
	request.ID, request.Attempt = [16]byte(data), binary.BigEndian.Uint64(data[len(request.ID):])
	request.ConfirmedServerID = string(data[sessionBytes:])
	return request, nil, err
}

// AnswerSessionRequest admits the client if refusal is nil. A refusal ends its session for good.
func AnswerSessionRequest(client io.Writer, isProvisional bool, refusal error) error {
	header, reason := optionReplyHeader{Magic: optionReplyMagic, Option: optionSession, Type: replyTypeAck}, ""
	if refusal != nil {
		reason = refusal.Error()
		header.Type, header.Length = replyTypeRefused, uint32(len(reason))
	} else if isProvisional {
		header.Type = replyTypeProvisional
	}
	message, err := binary.Append(nil, binary.BigEndian, header)
	if err == nil {
		_, err = client.Write(append(message, reason...))
	}
	return err
}
