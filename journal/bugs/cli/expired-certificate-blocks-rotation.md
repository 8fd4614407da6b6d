# Expired certificates could not be rotated

A model tester of the project's records found it. After an expiry, `certificate rotate` advised running itself. After a renewal, agents never reconnected.

**Cause.** Every command first loaded the administrator's certificate. An agent stopped polling a server after one certificate error, but its search went on
for as long as another server was down or a follower.

**Fix.** Ported from 4f7b2f8. The `certificate` commands load no certificate. A search polls such a server again every 2 s, and logs that it waits.

**Test.** `TestOneCommandRecoversFromExpiredCertificates`.

**Cost.** One failed handshake per server and host every 2 s until the renewal. Nothing else was tried.
