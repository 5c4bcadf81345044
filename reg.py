import sys,math,collections
D=collections.defaultdict(dict)
for l in open(sys.argv[1]):
    v=list(map(int,l.split())); D[v[0]][v[1]]=v[2:]
T=max(t for d in D.values() for t in d)-1; W=int(sys.argv[2])
R=[(d[T][0]/256,[b-a for a,b in zip(d[T-W][1:9],d[T][1:9])],d[T][9:]) for d in D.values() if T in d and T-W in d]
def ls(X,y,w):
    n=len(X[0]); A=[[sum(k*x[i]*x[j] for x,k in zip(X,w)) for j in range(n)]+[sum(k*x[i]*v for x,v,k in zip(X,y,w))] for i in range(n)]
    for i in range(n):
        A[i]=[a/A[i][i] for a in A[i]]
        for j in range(n):
            if j!=i: A[j]=[a-A[j][i]*b for a,b in zip(A[j],A[i])]
    return [r[-1] for r in A]
P=[r for r in R if r[1][7]>0]; C=[r for r in R if r[1][7]==0]
for n,G in(('peers',P),('clients',C)): print(n,len(G),'cores %.1f'%(sum(r[1][0] for r in G)/1e10/W),'MB',round(sum(r[0] for r in G)),'slices,step,bulk,ctl,batch,timeout/s',[round(sum(r[1][i] for r in G)/10/W) for i in range(2,8)])
X=[[10*W]+r[1][3:] for r in P]; y=[r[1][0]/1e3 for r in P]; b=ls(X,y,[1/v for v in y]); print('us: sec,step,bulk,ctl,batch,timeout',[round(v) for v in b])
p=[max(1,sum(a*c for a,c in zip(x,b))) for x in X]; z=[math.log(v/q) for v,q in zip(y,p)]; F=[[1]+r[2] for r in P]; e=ls(F,z,p)
se=2*math.sqrt(sum((q*(v-sum(a*c for a,c in zip(f,e))))**2 for q,v,f in zip(p,z,F)))/sum(p)
print('effects%',[round(100*v,1) for v in e[1:]],'se %.1f'%(100*se),'MB',[round(v,1) for v in ls([f+[q] for f,q in zip(F,p)],[r[0] for r in P],[1]*len(P))[1:-1]])
