package nbdclient

import (
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"time"
)

// Both sides of NBD_OPT_STARTTLS are here, because they share the constants of the negotiation.
const (
	optionStartTLS       = 5
	optionReplyMagic     = 0x3e889045565a9
	replyTypeTLSRequired = replyFlagError | 5
)

type greeting struct {
	Magic [len(greetingMagic)]byte
	Flags uint16
}

type optionReplyHeader struct {
	Magic                uint64
	Option, Type, Length uint32
}

// AnswerGreeting reads the greeting of a server, and sends clientFlags.
func AnswerGreeting(server io.ReadWriter, clientFlags uint32) error {
	var received greeting
	if err := binary.Read(server, binary.BigEndian, &received); err != nil {
		return fmt.Errorf("read the NBD greeting: %w", err)
	} else if string(received.Magic[:]) != greetingMagic || received.Flags&handshakeFlags != handshakeFlags {
		return fmt.Errorf("the greeting is %q with flags %#x, expected a fixed newstyle NBD server", received.Magic, received.Flags)
	}
	return binary.Write(server, binary.BigEndian, clientFlags)
}

// startTLS is the client's negotiation up to the end of the TLS handshake. It leaves a deadline on socket.
func startTLS(socket net.Conn, config *tls.Config) (*tls.Conn, error) {
	if err := socket.SetDeadline(time.Now().Add(handshakeTimeout)); err != nil {
		return nil, err
	} else if err := AnswerGreeting(socket, handshakeFlags); err != nil {
		return nil, err
	}
	var reply optionReplyHeader
	if err := errors.Join(sendOption(socket, optionStartTLS, nil), binary.Read(socket, binary.BigEndian, &reply)); err != nil {
		return nil, fmt.Errorf("request TLS: %w", err)
	} else if reply.Type != replyTypeAck {
		return nil, fmt.Errorf("the server refuses TLS with reply type %#x, as leasefs 0.5 and older do", reply.Type)
	}
	session := tls.Client(socket, config)
	if err := session.Handshake(); err != nil {
		return nil, fmt.Errorf("TLS handshake: %w", err)
	}
	return session, nil
}

// AcceptTLS is the server's negotiation up to the end of the TLS handshake. The client's next message is an option.
// clientFlags is its answer to the greeting. A client whose first option is not NBD_OPT_STARTTLS is refused.
func AcceptTLS(socket net.Conn, config *tls.Config) (session *tls.Conn, clientFlags uint32, err error) {
	var request struct {
		ClientFlags    uint32
		Magic          [len(optionMagic)]byte
		Option, Length uint32
	}
	if err := socket.SetDeadline(time.Now().Add(handshakeTimeout)); err != nil {
		return nil, 0, err
	} else if err := binary.Write(socket, binary.BigEndian, greeting{[len(greetingMagic)]byte([]byte(greetingMagic)), handshakeFlags}); err != nil {
		return nil, 0, err
	} else if err := binary.Read(socket, binary.BigEndian, &request); err != nil {
		return nil, 0, fmt.Errorf("read the client's first option: %w", err)
	}
	reply := optionReplyHeader{Magic: optionReplyMagic, Option: request.Option, Type: replyTypeAck}
	if string(request.Magic[:]) != optionMagic || request.Option != optionStartTLS || request.Length != 0 {
		reply.Type = replyTypeTLSRequired
		return nil, 0, errors.Join(fmt.Errorf("the client's first option is %d, expected %d, which starts TLS", request.Option, optionStartTLS),
			binary.Write(socket, binary.BigEndian, reply))
	} else if err := binary.Write(socket, binary.BigEndian, reply); err != nil {
		return nil, 0, err
	}
	session = tls.Server(socket, config)
	if err := session.Handshake(); err != nil {
		return nil, 0, fmt.Errorf("TLS handshake: %w", err)
	}
	return session, request.ClientFlags, socket.SetDeadline(time.Time{})
}
