package fence

import (
	"encoding/json"
	"fmt"
)

// Identity tells a fencer how to revoke one Writer. It is opaque outside this package.
type Identity []byte

// identityRecord is the JSON form of an Identity. Target has one type per method.
type identityRecord[Target fmt.Stringer] struct {
	Method string `json:"method"`
	Target Target `json:"target"`
}

func encodeIdentity[Target fmt.Stringer](method string, target Target) (Identity, error) {
	return json.Marshal(identityRecord[Target]{Method: method, Target: target})
}

func decodeIdentity[Target fmt.Stringer](method string, identity Identity) (Target, error) {
	var record identityRecord[Target]
	err := json.Unmarshal(identity, &record)
	if record.Method != method && record.Method != "" {
		return record.Target, fmt.Errorf("the member uses fence method %q, but this node uses %q", record.Method, method)
	}
	if err != nil || record.Method == "" {
		return record.Target, fmt.Errorf("malformed fence identity %q", []byte(identity))
	}
	return record.Target, nil
}

// HasFileLock reports whether the Writer holds a lock on the disk file for as long as it can write.
func (identity Identity) HasFileLock() bool {
	_, err := decodeIdentity[fileTarget](MethodFile, identity)
	return err == nil
}

// IsReusable reports whether later incarnations of the node have the same identity, so that a late
// fence cuts them off too.
func (identity Identity) IsReusable() bool {
	_, err := decodeIdentity[agentTarget](MethodAgent, identity)
	return err == nil
}

// String describes the identity for logs and status output.
func (identity Identity) String() string {
	if target, err := decodeIdentity[fileTarget](MethodFile, identity); err == nil {
		return target.String()
	}
	if target, err := decodeIdentity[reservationTarget](MethodReservation, identity); err == nil {
		return target.String()
	}
	if target, err := decodeIdentity[agentTarget](MethodAgent, identity); err == nil {
		return target.String()
	}
	if target, err := decodeIdentity[rbdTarget](MethodRBD, identity); err == nil {
		return target.String()
	}
	return fmt.Sprintf("unknown (%q)", []byte(identity))
}
