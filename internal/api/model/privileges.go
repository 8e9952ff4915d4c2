package model

// ClearPrivileges returns mode after a write by a process without CAP_FSETID. Setgid stays if the group cannot execute
// the file.
func ClearPrivileges(mode uint32) uint32 {
	const setUID, setGID, groupExecute = 0o4000, 0o2000, 0o010
	if mode&groupExecute != 0 {
		mode &^= setGID
	}
	return mode &^ setUID
}
