"""Builds the Python client and the cases' Go programs."""

import glob
import importlib
import os
import shutil
import subprocess
import sys
import sysconfig
from types import ModuleType


def import_client_package(directory: str) -> ModuleType:
    """Compile the Python package of $ROOTCAST_SOURCE into directory, and import it. It needs cc and Python.h."""
    source = os.path.join(os.path.abspath(os.environ.get("ROOTCAST_SOURCE", ".")), "clients/python")
    shutil.copytree(source + "/src/rootcast", directory + "/rootcast")
    subprocess.run(
        [
            "cc",
            "-std=c11",
            "-O2",
            "-shared",
            "-fPIC",
            "-pthread",
            "-I",
            sysconfig.get_path("include"),
            source + "/native.c",
            *glob.glob(source + "/librootcast/*.c"),
            "-o",
            directory + "/rootcast/_native.abi3.so",
        ],
        check=True,
    )
    sys.path.insert(0, directory)
    return importlib.import_module("rootcast")


def build_go_program(directory: str) -> str:
    """Build the Go program in the directory named after the case against $ROOTCAST_SOURCE, and return its path."""
    source = os.path.abspath(os.environ.get("ROOTCAST_SOURCE", "."))
    shutil.copy(os.path.join(os.path.abspath(sys.argv[0]).removesuffix(".py"), "main.go"), directory)
    shutil.copy(os.path.join(source, "go.sum"), directory)
    with open(os.path.join(directory, "go.mod"), "w") as file:
        file.write(
            "module scenario\ngo 1.26.0\nrequire holloway.example/rootcast v0.0.0\n"
            f"replace holloway.example/rootcast => {source}\n"
        )
    subprocess.run(["go", "build", "-mod=mod", "-o", "program", "."], cwd=directory, check=True)
    return os.path.join(directory, "program")
