package admin

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/leasefs/leasefs/internal/disk"
	"github.com/leasefs/leasefs/internal/fsck/records"
	"github.com/leasefs/leasefs/internal/kv"
	"github.com/leasefs/leasefs/internal/meta"
)

const infoAttemptCount = 5

// Extent is bytes that are consecutive both in a file and on the disk.
type Extent struct {
	Offset     uint64 `json:"offset"`
	Length     uint64 `json:"length"`
	DiskOffset uint64 `json:"disk_offset"`
}

// FileInfo is one published version of an inode.
type FileInfo struct {
	Path     string `json:"path"`
	Inode    uint64 `json:"inode"`
	Revision int64  `json:"revision"`
	Type     string `json:"type"`
	// Mode has the permission bits in octal.
	Mode  string `json:"mode"`
	UID   uint32 `json:"uid"`
	GID   uint32 `json:"gid"`
	Links uint32 `json:"links"`
	// Size, StoredBytes and Extents include the appends that are not yet compacted.
	Size               uint64    `json:"size"`
	StoredBytes        uint64    `json:"stored_bytes"`
	UncompactedAppends int       `json:"unfolded_appends"`
	ModifyTime         time.Time `json:"modify_time"`
	Target             string    `json:"target,omitempty"`
	XattrNames         []string  `json:"xattr_names,omitempty"`
	Extents            []Extent  `json:"extents"`
}

// ReadFileInfo describes the inode at a path from the root of the volume.
func ReadFileInfo(ctx context.Context, client *kv.Client, volumePath string) (info *FileInfo, err error) {
	number, err := resolvePath(ctx, client, volumePath)
	if err != nil {
		return nil, err
	}
	for range infoAttemptCount {
		if info, err = describeFile(ctx, client, number, volumePath); !errors.Is(err, records.ErrChanged) {
			break
		}
	}
	return info, err
}

func describeFile(ctx context.Context, client *kv.Client, number uint64, volumePath string) (*FileInfo, error) {
	file, err := records.ReadFile(ctx, client, number)
	if err != nil {
		return nil, err
	}
	inode, err := decodeExistingInode(file.Inode, volumePath)
	if err != nil {
		return nil, err
	}
	if file.DirectoryTime.Exists() {
		times, err := meta.DecodeDirectoryTime(file.DirectoryTime, file.LateChange)
		if inode.ModifyTime = times.ModifyTime; err != nil {
			return nil, err
		}
	}
	info := &FileInfo{
		Path: volumePath, Inode: number, Revision: inode.Revision, Type: typeNames[inode.GetType()], Mode: fmt.Sprintf("%04o", inode.Mode&0o7777),
		UID: inode.UID, GID: inode.GID, Links: inode.Links, Size: inode.Size, UncompactedAppends: len(file.Appends), Target: inode.Target, Extents: []Extent{},
	}
	for _, xattr := range inode.Xattrs {
		info.XattrNames = append(info.XattrNames, xattr.Name)
	}
	info.addExtentBlock(0, inode.FirstExtentBlock)
	err = file.VisitExtentBlocks(ctx, func(pair kv.Pair) error {
		extentBlock, err := meta.DecodeExtentBlock(pair)
		if index := meta.GetKeyNumber(pair.Key, 1); index < inode.GetFirstExcessExtentBlock() {
			info.addExtentBlock(index, extentBlock)
		}
		return err
	})
	for _, pair := range file.Appends {
		appended, decodeErr := meta.DecodeAppend(pair)
		err = errors.Join(err, decodeErr)
		inode.ModifyTime, inode.ChangeTime = appended.AdvanceTimes(inode.ModifyTime, inode.ChangeTime)
		for _, chunk := range appended.Chunks {
			info.addChunk(info.Size, chunk)
			info.Size += uint64(chunk.ValidLength)
		}
	}
	info.ModifyTime = time.Unix(0, inode.ModifyTime)
	return info, err
}

func (i *FileInfo) addExtentBlock(index uint64, extentBlock meta.ExtentBlock) {
	for position, chunk := range extentBlock {
		i.addChunk(index*meta.ExtentBlockSize+uint64(position)*meta.ChunkSize, chunk)
	}
}

func (i *FileInfo) addChunk(offset uint64, chunk meta.Chunk) {
	i.StoredBytes += chunk.CountBlocks() * disk.BlockSize
	end := offset + uint64(chunk.ValidLength)
	for _, run := range chunk.Runs {
		extent := Extent{offset, min(run.Count*disk.BlockSize, end-offset), run.Block * disk.BlockSize}
		offset += extent.Length
		if last := len(i.Extents) - 1; last >= 0 && i.Extents[last].isFollowedBy(extent) {
			i.Extents[last].Length += extent.Length
		} else if extent.Length > 0 {
			i.Extents = append(i.Extents, extent)
		}
	}
}

func (e Extent) isFollowedBy(next Extent) bool {
	return e.Offset+e.Length == next.Offset && e.DiskOffset+e.Length == next.DiskOffset
}
