package base

// AdminHost is the host of the administrator's commands.
const AdminHost = "admin"

// AnonymousOwnerPrefix begins each open-owner of a native client that no later process can resume.
const AnonymousOwnerPrefix = "anonymous:"
