# Python refused a certificate for a name with a final dot

**Found by** an independent model-run test of the clients.

**Symptom.** After `sivf credentials host.example.`, neither Python client could connect.

**Cause.** The certificate kept the dot, which urllib3 and aiohttp remove from the URL's host. The [earlier fix](bug-tls-absolute-host-names.md) covered only the C++ side.

**Fix.** The certificate omits the dot.

**Test.** `TlsSessionTest.CertificateOfAnAbsoluteHostNameOmitsTheFinalDot`.

**Cost.** Existing certificates with the dot must be renewed for Python.
