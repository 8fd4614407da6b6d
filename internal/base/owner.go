package base

// AdminHost is the host of the administrator's commands.
const AdminHost = "admin"

// AnonymousOwnerPrefix begins each open-owner of a native client that no later process can resume.
const AnonymousOwnerPrefix = "anonymous:"

// ReaderOwnerPrefix begins the open-owner of a named reader, which separates it from an attachment of that name.
const ReaderOwnerPrefix = "reader:"
