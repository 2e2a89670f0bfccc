"""Uses the package weft over TLS. Its arguments are a gateway, its certificate, and a user who may only add to the table inbox."""

import os
import sys
import unittest

import pandas
import requests
import weft

server, certificate, user = sys.argv[1:]
check = unittest.TestCase()
frame = pandas.DataFrame({"n": [1, 2]})

# This must not take the place of the cluster's certificate.
os.environ["REQUESTS_CA_BUNDLE"] = requests.certs.where()

db = weft.connect(server, user=user, certificate=certificate)
check.assertEqual(db.write("inbox", frame, "append"), 2)
check.assertEqual(db.pandas("SELECT current_user AS me").me[0], user)
for denied in [lambda: db.arrow("TABLE inbox"), lambda: db.write("inbox", frame, "replace"), lambda: db.write("outbox", frame)]:
    with check.assertRaisesRegex(weft.Error, "Access Denied"):
        denied()
with check.assertRaisesRegex(weft.Error, "refused the name or the password"):
    weft.connect(server, user=user, password="wrong-sesame", certificate=certificate).write("inbox", frame)
with check.assertRaisesRegex(weft.GatewayLost, "give the cluster's with certificate="):
    weft.connect(f"https://{server}", user=user).arrow("SELECT 1 AS n")
print("passed")
