package workload

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"

	"golang.org/x/sys/unix"

	"github.com/leasefs/leasefs/test/history"
)

// maxOwnedStamp is the highest stamp that fits in the permission bits.
const maxOwnedStamp = 0o777

// OwnedValue is a way to store a stamp in a directory, so that one system call changes it. A single
// writer stores increasing stamps.
type OwnedValue struct {
	Name string
	// Create stores history.InitialStamp in an empty directory.
	Create func(directory string) error
	// Read gets the stamp that its caller has read last, or 0.
	Read  func(directory string, lastStamp uint64) (uint64, error)
	Write func(directory string, stamp uint64) error
	// changesListing is set if Write changes the names or inode numbers in the directory.
	changesListing bool
}

// inodeType creates and removes either regular files or directories.
type inodeType struct {
	name           string
	create, remove func(path string) error
}

var (
	fileType      = inodeType{"file", func(path string) error { return unix.Mknod(path, unix.S_IFREG|0o644, 0) }, unix.Unlink}
	directoryType = inodeType{"directory", func(path string) error { return unix.Mkdir(path, 0o755) }, unix.Rmdir}

	// OwnedValues are the values that each node changes.
	OwnedValues = slices.Concat(directoryType.listValues(), fileType.listValues(), []OwnedValue{
		fileType.newAttributeValue("truncate", getSize, func(path string, stamp uint64) error { return unix.Truncate(path, int64(stamp)) }),
		fileType.newAttributeValue("link", getLinkCount, raiseLinkCount),
	})

	getSize      = newStatGetter(func(stat *unix.Stat_t) uint64 { return uint64(stat.Size) })
	getMode      = newStatGetter(func(stat *unix.Stat_t) uint64 { return uint64(stat.Mode &^ unix.S_IFMT) })
	getTime      = newStatGetter(func(stat *unix.Stat_t) uint64 { return uint64(stat.Mtim.Nano()) })
	getLinkCount = newStatGetter(func(stat *unix.Stat_t) uint64 { return uint64(uint32(stat.Nlink)) })
)

func (t inodeType) listValues() []OwnedValue {
	return []OwnedValue{
		t.newNameValue("rename", renameToStamp),
		t.newAttributeValue("chmod", getMode, func(path string, stamp uint64) error { return unix.Chmod(path, uint32(stamp)) }),
		t.newNameValue("remove", t.removeOlderStamps),
		t.newAttributeValue("utimes", getTime, setTime),
		t.newReplacedValue("replace", 0),
		t.newAttributeValue("xattr", getXattr, setXattr),
		t.newReplacedValue("exchange", unix.RENAME_EXCHANGE),
		t.newAttributeValue("acl", getACLUser, setACLUser),
	}
}

// newAttributeValue stores the stamp in an attribute of the inode "value".
func (t inodeType) newAttributeValue(name string, get func(path string) (uint64, error), set func(path string, stamp uint64) error) OwnedValue {
	return OwnedValue{
		Name: t.name + "-" + name,
		Create: func(directory string) error {
			return cmp.Or(t.create(directory+"/value"), set(directory+"/value", history.InitialStamp))
		},
		Read:  func(directory string, _ uint64) (uint64, error) { return get(directory + "/value") },
		Write: func(directory string, stamp uint64) error { return set(directory+"/value", stamp) },
	}
}

// newReplacedValue stores each stamp in the mtime of a new inode, and renames that to "value".
func (t inodeType) newReplacedValue(name string, renameFlags uint) OwnedValue {
	value := t.newAttributeValue(name, getTime, setTime)
	value.changesListing = true
	value.Write = func(directory string, stamp uint64) error {
		path := formatStampPath(directory, stamp)
		if err := cmp.Or(t.create(path), setTime(path, stamp)); err != nil {
			return err
		}
		return unix.Renameat2(unix.AT_FDCWD, path, unix.AT_FDCWD, directory+"/value", renameFlags)
	}
	return value
}

// newNameValue stores the stamp as the lowest name in the directory.
func (t inodeType) newNameValue(name string, write func(directory string, stamp uint64) error) OwnedValue {
	create := func(directory string) error { return t.create(formatStampPath(directory, history.InitialStamp)) }
	return OwnedValue{t.name + "-" + name, create, findLowestStamp, write, true}
}

func formatStampPath(directory string, stamp uint64) string {
	return fmt.Sprintf("%s/%d", directory, stamp)
}

// findLowestStamp lists directory only if the name lastStamp, which the kernel may have cached, is gone.
func findLowestStamp(directory string, lastStamp uint64) (uint64, error) {
	if err := statAt(unix.AT_FDCWD, formatStampPath(directory, lastStamp), &unix.Stat_t{}); !errors.Is(err, unix.ENOENT) {
		return lastStamp, err
	}
	stamps, err := listStamps(directory)
	if err != nil {
		return 0, err
	} else if stamps[0] == lastStamp {
		return 0, errors.New("a name is listed after ENOENT")
	}
	return stamps[0], nil
}

// listStamps returns the names in directory in ascending order. There is at least one.
func listStamps(directory string) ([]uint64, error) {
	entries, err := os.ReadDir(directory)
	if err != nil || len(entries) == 0 {
		return nil, cmp.Or(err, errors.New("the listing is empty"))
	}
	stamps := make([]uint64, len(entries))
	for index, entry := range entries {
		if stamps[index], err = strconv.ParseUint(entry.Name(), 10, 64); err != nil {
			return nil, err
		}
	}
	slices.Sort(stamps)
	return stamps, nil
}

func renameToStamp(directory string, stamp uint64) error {
	stamps, err := listStamps(directory)
	if err != nil {
		return err
	}
	return unix.Rename(formatStampPath(directory, stamps[0]), formatStampPath(directory, stamp))
}

// removeOlderStamps also completes the earlier changes that failed after their first step.
func (t inodeType) removeOlderStamps(directory string, stamp uint64) error {
	stamps, err := listStamps(directory)
	if err == nil {
		err = t.create(formatStampPath(directory, stamp))
	}
	for ; err == nil && len(stamps) > 0; stamps = stamps[1:] {
		err = t.remove(formatStampPath(directory, stamps[0]))
	}
	return err
}

func newStatGetter(getField func(*unix.Stat_t) uint64) func(path string) (uint64, error) {
	return func(path string) (uint64, error) {
		var stat unix.Stat_t
		err := statAt(unix.AT_FDCWD, path, &stat)
		return getField(&stat), err
	}
}

func setTime(path string, stamp uint64) error { return unix.UtimesNano(path, encodeTimes(stamp)) }

func raiseLinkCount(path string, stamp uint64) error {
	linkCount, err := getLinkCount(path)
	for ; err == nil && linkCount < stamp; linkCount++ {
		err = unix.Link(path, fmt.Sprint(path, linkCount))
	}
	return err
}

func setXattr(path string, stamp uint64) error {
	return unix.Setxattr(path, quietXattr, binary.LittleEndian.AppendUint64(nil, stamp), 0)
}

func getXattr(path string) (uint64, error) {
	var value [8]byte
	_, err := readXattr(path, quietXattr, value[:])
	return binary.LittleEndian.Uint64(value[:]), err
}

const (
	accessACLXattr = "system.posix_acl_access"
	// aclTemplate is the ACL "user::rwx,user:0:r-x,group::r-x,mask::r-x,other::r-x", with the named user's id at aclUserOffset.
	aclTemplate = "\x02\x00\x00\x00" + "\x01\x00\x07\x00\xff\xff\xff\xff" + "\x02\x00\x05\x00\x00\x00\x00\x00" +
		"\x04\x00\x05\x00\xff\xff\xff\xff" + "\x10\x00\x05\x00\xff\xff\xff\xff" + "\x20\x00\x05\x00\xff\xff\xff\xff"
	aclUserOffset = 16
)

func setACLUser(path string, stamp uint64) error {
	acl := []byte(aclTemplate)
	binary.LittleEndian.PutUint32(acl[aclUserOffset:], uint32(stamp))
	return unix.Setxattr(path, accessACLXattr, acl, 0)
}

func getACLUser(path string) (uint64, error) {
	var acl [len(aclTemplate)]byte
	_, err := readXattr(path, accessACLXattr, acl[:])
	return uint64(binary.LittleEndian.Uint32(acl[aclUserOffset:])), err
}
