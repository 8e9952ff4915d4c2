package keymap

// RetainedPrefix precedes the key of each retained copy, relative to the prefix that the cluster serves.
const RetainedPrefix = ".duplexfs/retained/"
