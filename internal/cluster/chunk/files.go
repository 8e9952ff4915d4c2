package chunk

import (
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"duplexfs.dev/duplexfs/internal/cluster/chunkref"
	"duplexfs.dev/duplexfs/internal/cluster/membership"
	"duplexfs.dev/duplexfs/internal/cluster/statemachine"
	"duplexfs.dev/duplexfs/internal/platform/disk"
	"duplexfs.dev/duplexfs/internal/platform/failpoint"
)

const (
	// directoryName carries the version of the format.
	directoryName = "chunks-v1"
	blockBytes    = 16 << 10
	checksumBytes = 4
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// fileStore holds this node's copies, one file each, named SHARD/ID-SIZE.
//
// A file is the data followed by one CRC-32C for each block, and up to 4 KiB of padding. Each checksum also covers the
// chunk's id and the block's index. A file gets its name only after it is durable, so it is never torn.
type fileStore struct {
	fs             vfs.FS
	root           string
	buffers        transferBuffers
	temporaryCount atomic.Uint64
	hasDirectory   [membership.MaxShardCount + 1]atomic.Bool
}

func openFileStore(fileSystem vfs.FS, dataDirectory string) (*fileStore, error) {
	f := &fileStore{
		fs: fileSystem, root: filepath.Join(dataDirectory, directoryName),
		buffers: newTransferBuffers(transferCount, transferBytes),
	}
	if err := f.fs.RemoveAll(f.getTemporaryDirectory()); err != nil {
		return nil, err
	}
	if err := f.fs.MkdirAll(f.getTemporaryDirectory(), 0o700); err != nil {
		return nil, err
	}
	return f, disk.SyncDirectory(f.fs, dataDirectory)
}

func (f *fileStore) getTemporaryDirectory() string { return f.root + "/tmp" }

func (f *fileStore) getDirectory(shard statemachine.ShardID) string {
	return f.root + "/" + strconv.Itoa(int(shard))
}

func (f *fileStore) getPath(ref chunkref.Ref) string {
	return f.getDirectory(ref.Shard) + "/" + ref.ID.String() + "-" + strconv.Itoa(int(ref.Size))
}

func computeChecksum(id chunkref.ID, blockIndex uint64, block []byte) uint32 {
	return crc32.Update(crc32.Update(uint32(blockIndex), castagnoliTable, id[:]), castagnoliTable, block)
}

// writeChunk returns once the file is durable. It replaces an existing file.
func (f *fileStore) writeChunk(ref chunkref.Ref, data []byte, bypassCache bool) error {
	if err := errors.Join(disk.CheckReserve(f.fs, f.root, len(data)), f.createDirectory(ref.Shard)); err != nil {
		return err
	}
	var checksums []byte
	for offset := 0; offset < len(data); offset += blockBytes {
		block := data[offset:min(offset+blockBytes, len(data))]
		checksums = binary.BigEndian.AppendUint32(checksums, computeChecksum(ref.ID, uint64(offset/blockBytes), block))
	}
	temporaryPath := f.getTemporaryDirectory() + "/" + strconv.FormatUint(f.temporaryCount.Add(1), 10)
	err := f.writeFile(temporaryPath, data, checksums, bypassCache)
	if err == nil {
		err = f.fs.Rename(temporaryPath, f.getPath(ref))
	}
	if err != nil {
		_ = f.fs.Remove(temporaryPath) // the next start removes what is left
		return err
	}
	return disk.SyncDirectory(f.fs, f.getDirectory(ref.Shard))
}

func (f *fileStore) createDirectory(shard statemachine.ShardID) error {
	if f.hasDirectory[shard].Load() {
		return nil
	}
	err := f.fs.MkdirAll(f.getDirectory(shard), 0o700)
	if err == nil {
		err = disk.SyncDirectory(f.fs, f.root)
	}
	f.hasDirectory[shard].Store(err == nil)
	return err
}

func (f *fileStore) writeFile(path string, data, checksums []byte, bypassCache bool) error {
	file, err := f.fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if bypassCache && enableDirectIO(file) {
		err = f.buffers.writeDirect(file, data, checksums)
	} else {
		err = f.buffers.writeCached(file, data, checksums)
	}
	if err == nil && !failpoint.IsDisabled(failpoint.Fsync) {
		err = file.SyncData()
	}
	return errors.Join(err, file.Close())
}

// readRange returns verified bytes of a range inside the chunk. An absent file gives fs.ErrNotExist.
func (f *fileStore) readRange(ref chunkref.Ref, offset, length uint64) ([]byte, error) {
	file, err := f.fs.Open(f.getPath(ref))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	firstBlock, endBlock := offset/blockBytes, (offset+length+blockBytes-1)/blockBytes
	start := firstBlock * blockBytes
	data := make([]byte, min(endBlock*blockBytes, uint64(ref.Size))-start)
	checksums := make([]byte, (endBlock-firstBlock)*checksumBytes)
	if _, err := file.ReadAt(data, int64(start)); err != nil {
		return nil, err
	}
	if _, err := file.ReadAt(checksums, int64(ref.Size)+int64(firstBlock*checksumBytes)); err != nil {
		return nil, err
	}
	for index := range endBlock - firstBlock {
		block := data[index*blockBytes : min((index+1)*blockBytes, uint64(len(data)))]
		if computeChecksum(ref.ID, firstBlock+index, block) != binary.BigEndian.Uint32(checksums[index*checksumBytes:]) {
			return nil, fmt.Errorf("block %d fails its checksum", firstBlock+index)
		}
	}
	return data[offset-start:][:length], nil
}

func (f *fileStore) hasChunk(ref chunkref.Ref) bool {
	_, err := f.fs.Stat(f.getPath(ref))
	return err == nil
}

func (f *fileStore) removeChunk(ref chunkref.Ref) error { return f.fs.Remove(f.getPath(ref)) }

// listShards returns the shards that have a directory.
func (f *fileStore) listShards() ([]statemachine.ShardID, error) {
	names, err := f.fs.List(f.root)
	var shards []statemachine.ShardID
	for _, name := range names {
		if number, err := strconv.ParseUint(name, 10, 32); err == nil {
			shards = append(shards, statemachine.ShardID(number))
		}
	}
	return shards, err
}

// listChunks returns the chunks of shard that have a file.
func (f *fileStore) listChunks(shard statemachine.ShardID) (refSet, error) {
	names, err := f.fs.List(f.getDirectory(shard))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	refs := make(refSet, len(names))
	for _, name := range names {
		idText, sizeText, _ := strings.Cut(name, "-")
		id, _ := hex.DecodeString(idText)
		if size, err := strconv.ParseUint(sizeText, 10, 32); err == nil && len(id) == len(chunkref.ID{}) {
			refs[chunkref.Ref{Shard: shard, ID: chunkref.ID(id), Size: uint32(size)}] = true
		}
	}
	return refs, nil
}
