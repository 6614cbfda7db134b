package localcluster

import (
	"fmt"
	"os"
	"os/exec"
	"os/user"
	"strconv"
	"syscall"
)

// Owner is the user for whom root runs a cluster. Only the nodes run as root. The replicas run as that user, who also
// owns the files of the cluster and the root directory of its volume.
//
// It is a pflag.Value of the form UID:GID. A nil Owner is the user of this process.
type Owner struct {
	UID uint32 `json:"uid"`
	GID uint32 `json:"gid"`
}

func (o *Owner) String() string { return fmt.Sprintf("%d:%d", o.UID, o.GID) }

// Type implements pflag.Value.
func (o *Owner) Type() string { return "UID:GID" }

// Set implements pflag.Value.
func (o *Owner) Set(text string) error {
	if _, err := fmt.Sscanf(text, "%d:%d", &o.UID, &o.GID); err != nil || o.String() != text {
		return fmt.Errorf("found %q, expected two numbers such as 1000:1000", text)
	}
	return nil
}

// changeOwnership gives the file at path to o.
func (o *Owner) changeOwnership(path string) error {
	if o == nil {
		return nil
	}
	return os.Lchown(path, int(o.UID), int(o.GID))
}

// setCredentials makes command run as o, with the groups of that user.
func (o *Owner) setCredentials(command *exec.Cmd) *exec.Cmd {
	if o != nil && int(o.UID) != os.Geteuid() {
		command.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: o.UID, Gid: o.GID, Groups: o.listGroups()}}
	}
	return command
}

// listGroups returns nil for a user without an account.
func (o *Owner) listGroups() (groups []uint32) {
	account, err := user.LookupId(fmt.Sprint(o.UID))
	if err != nil {
		return nil
	}
	ids, _ := account.GroupIds()
	for _, id := range ids {
		if group, err := strconv.ParseUint(id, 10, 32); err == nil {
			groups = append(groups, uint32(group))
		}
	}
	return groups
}
