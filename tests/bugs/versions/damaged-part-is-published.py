#!/usr/bin/python3
"""One bit of a part changes on its way to storage. The job must not confirm it and delete the good model."""

import rig
from rig import CONTROL, S3, last_line, main, night


def case():
    one, two = rig.nights(2)
    s3, out, flipped = S3(), "s3://bucket/m", []
    rig.must(*night(one, out, "--keep", 0))

    def flip_once(request, serve):
        if (
            request.command == "PUT"
            and request.path.endswith(".weights")
            and not flipped
            and not CONTROL
        ):
            flipped.append(request.path)
            body = bytearray(request.body)
            body[len(body) // 2] ^= 4
            request.body = bytes(body)
            # S3 refuses a body that does not match a digest sent with it.
            signed = request.headers.get("x-amz-content-sha256", "UNSIGNED")
            if len(signed) == 64 or any(
                name.lower() == "content-md5" or name.lower().startswith("x-amz-checksum-")
                for name in request.headers
            ):
                return S3.error(400, "BadDigest")
        return serve()

    s3.hook = flip_once
    code, _ = rig.outcome(*night(two, out))
    scored, why = rig.outcome("eval", out, "--data", rig.path("gen/test"))
    again = rig.outcome(*night(two, out))
    return scored != 0, (
        f"train gave exit {code}; eval gives exit {scored}: {last_line(why)}; versions: {rig.versions(out)}; "
        f"the night again: exit {again[0]}, {last_line(again[1])[:60]}"
    )


main(case)
