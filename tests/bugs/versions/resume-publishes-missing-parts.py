#!/usr/bin/python3
"""A job fails at the last swap, its exported parts are lost, and it is resumed. It must publish a whole model."""

import rig
from rig import CONTROL, S3, last_line, main, night


def case():
    one, two = rig.nights(2)
    s3, out = S3(), "s3://bucket/m"
    rig.must(*night(one, out, "--keep", 0))
    published = set(s3.objects)

    def over_quota(request, serve):
        if request.command == "PUT" and request.path.endswith("/m/report.json"):
            return S3.error(507, "StorageFull")
        return serve()

    s3.hook = over_quota
    rig.must(*night(two, out), code=1)
    if not CONTROL:  # The operator makes room by deleting the failed job's parts.
        for key in set(s3.objects) - published:
            if key.startswith("m/parts/"):
                del s3.objects[key]
    s3.hook = lambda request, serve: serve()
    code, text = rig.outcome(*night(two, out))
    scored, why = rig.outcome("eval", out, "--data", rig.path("gen/test"))
    return scored != 0, (
        f"the resumed job gave exit {code}; eval gives exit {scored}: {last_line(why)}; versions: {rig.versions(out)}; "
        f"rollback: {last_line(rig.run('rollback', out).text)}"
    )


main(case)
