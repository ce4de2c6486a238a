"""Peers reach each other through TCP proxies. Those stop passing on the open connections between z2 and the rest,
but keep them open. New connections work at once. No node ever dials again, so z2 stays cut off.

The control closes those connections.
"""

import asyncio
import os
import threading
import time

from rig import CONTROL, Rig, each, run, words

BEHIND = "127.255.255.1"


def main():
    rig, links = Rig([[1, 1, 1]] * 3, ["--listen-host", BEHIND, "--no-follow"]), []

    async def serve(port, reader, writer):
        async def pump(source, sink):
            try:
                while data := await source.read(1 << 16):
                    if link["hung"]:
                        await asyncio.sleep(3600)
                    sink.write(data)
                    await sink.drain()
            except OSError:
                pass
            sink.close()

        try:
            far_reader, far_writer = await asyncio.open_connection(BEHIND, port)
        except OSError:
            return writer.close()
        links.append(link := {"port": port, "source": writer.get_extra_info("peername")[1], "hung": False, "ends": [writer, far_writer]})
        await asyncio.gather(pump(reader, far_writer), pump(far_reader, writer))

    loop = asyncio.new_event_loop()
    loop.set_exception_handler(lambda *_: None)
    for port in [first + n for first in (10000, 15000) for n in rig.site]:
        loop.run_until_complete(asyncio.start_server(lambda r, w, port=port: serve(port, r, w), rig.host, port))
    threading.Thread(target=loop.run_forever, daemon=True).start()

    def ports_of(n):
        folder, inodes = f"/proc/{rig.procs[n].pid}", set()
        for it in os.listdir(folder + "/fd"):
            try:
                inodes.add(os.readlink(f"{folder}/fd/{it}"))
            except OSError:
                pass
        rows = [it.split() for it in open(folder + "/net/tcp")][1:]
        return {(int(it[1][-4:], 16), int(it[2][-4:], 16)) for it in rows if f"socket:[{it[9]}]" in inodes}

    with rig:
        rig.surely(lambda: rig.put(6, "local/a"))
        each(lambda n: rig.surely(lambda: rig.put(n, "local/a")), rig.site)
        time.sleep(3)
        dialler = {ports: n for n in rig.site for ports in ports_of(n)}

        def ends(it):
            return (dialler.get((it["source"], it["port"])), it["port"] - 10000)

        struck = [it for it in links if it["port"] < 15000 and ends(it)[0] is not None and (ends(it)[0] > 5) != (ends(it)[1] > 5)]
        for link in struck:
            link["hung"] = True
            for end in link["ends"] if CONTROL else []:
                loop.call_soon_threadsafe(end.close)
        before = len(links)
        time.sleep(20 if CONTROL else 120)
        dials, answer = sum(it["port"] < 15000 for it in links[before:]), rig.put(0, "local/a")
        rig.say("node 0 takes these for down:", rig.silent(0))
        return answer[
            0
        ] != 200, f"{len(struck)} connections were struck, and {dials} dialled since. A write to z2 gives {words(answer)[:110]}"


run(main)
