# 'go generate ./api' writes api/openapi.yaml from package internal/admin and tools/openapi/preamble.yaml.
openapi: 3.0.3
info:
  title: fencefs admin API
  version: 0.5.0
  description: >-
    Every operation is a POST of JSON over mutual TLS, with the cluster's admin.pem as the certificate, the key and the authority.
    A follower redirects to the leader with 307. A request with an unknown field is refused.
    Later releases may add operations, optional request fields, response fields and values of enumerations.
    docs/api.md describes errors, repeats, paging and progress.
servers:
  - url: https://{address}
    variables:
      address:
        default: 192.0.2.10:7402
        description: One of the admin_addresses in admin.toml.
