"""Compiles librootcast into the extension module, so that the wheel needs no other library."""

import re
from glob import glob
from pathlib import Path

from setuptools import Extension, setup

setup(
    version=re.findall(r'ROOTCAST_VERSION "(.+)"', Path("librootcast/rootcast.h").read_text())[0],
    ext_modules=[
        Extension(
            "rootcast._native",
            sources=["native.c", *sorted(glob("librootcast/*.c"))],
            depends=sorted(glob("librootcast/*.h")),
            extra_compile_args=["-std=c11", "-fvisibility=hidden"],
            # The module must call its own copy, even if the process has loaded another librootcast.
            extra_link_args=["-pthread", "-Wl,-Bsymbolic"],
            py_limited_api=True,
        )
    ],
    options={"bdist_wheel": {"py_limited_api": "cp310"}},
)
