"""gen.py BINARY FIRST SECONDS: run scenarios drawn from the lab's interface alone in the simulator."""
import concurrent.futures, json, os, random, re, subprocess, sys, time
def draw_scenario(seed, is_real=False):
    r=random.Random(seed);c=r.choice
    sites=c([1,2,2,3,3,4,6]);per=c([2,3,4,4]);sw=sites*per;racks=max(3,c([sw//2,sw,2*sw]));rps=c([1,2,2,3]);D=c([8,15,25])
    vms=c([100,400,1500])
    if is_real: per*=c([1,3,6]);sw=sites*per;racks=2*sw;vms=sw*c([100,1200]);D=20
    t=dict(sites=sites,reflectors_per_site=rps,switches=sw,racks=racks,links_per_rack=c([[2,4],[2,4],[1,4],[2,2],[min(per,3),4]]),segments=c([1,5,30,90]),vms=vms,segment_size_zipf=c([0,.8,1.5]),site_affinity=c([0,.8,.8,1]),unmanaged_vms=c([0,.5,.5,1]),site_rtt=c(['0s','2ms','20ms','20ms','20ms','40ms','60ms','100ms']+['200ms','300ms']*(16110000<=seed<16120000 and not is_real)),address_timeout=c(['300s','300s','3s','6s']))
    t['import']=c(['local','local','all'])
    if r.random()<.4: t['large_racks']=dict(count=c([1,2]),vms=vms//4)
    l=dict(duration=f'{D}s',moves_per_second=c([0,15,40,80]),move_zipf=c([0,.8,1.5]),cross_site_moves=c([0,.1,.5,1]),racing_moves=c([0,.05,.5]),churn_per_second=c([0,3,15]),unicast_pps=c([0,50]),broadcast_pps=c([2,10]))
    if is_real: l.update(moves_per_second=c([100,400]),churn_per_second=c([0,50]),unicast_pps=2000,broadcast_pps=20);t['segments']=c([5,90,6*sw])
    def draw_target(roles):
        role=c(roles);x=dict(role=role);k=r.random();size=dict(switch=sw,reflector=sites*rps,rack=racks,link=2,any=min(sw,sites*rps))[role]
        if role in('switch','link') and k<.5: x.update(rack=r.randrange(2),**c([dict(df=True),dict(df=True),dict(count=1),{}]))
        elif k<.65: x.update(site=r.randrange(min(sites,racks)),**c([dict(count=1),{}]))
        elif k<.8: x.update(index=r.sample(range(size),min(size,c([1,2,3]))) if role!='link' else 0)
        elif k<.92: x.update(count=min(c([1,2,3]),size))
        return x
    faults=[];at=r.uniform(.5,D/2);routers=['switch','switch','reflector','reflector','any']
    for _ in range(r.randint(1,6)):
        a=c('link_down link_down link_blackhole link_blackhole kill kill kill pause pause partition partition partition impair impair clock_skew drain evacuate'.split())
        at=c([at,at+.05,at+.2,at+1,r.uniform(0,D-1)])%(D-.5)
        f=dict(at=f'{int(at*1000)}ms',action=a)
        if r.random()<.9: f['for']=c(['50ms','150ms','300ms','450ms','700ms','1s','2s','3s','5s','8s','12s'])
        f['target']=draw_target(['link'] if a.startswith('link') else ['switch'] if a=='drain' else routers+['link','rack'] if a=='impair' else routers+['rack'] if a=='clock_skew' else routers)
        if a=='evacuate': f['target']=dict(role='rack',index=r.randrange(2)); f['moves_per_second']=c([20,200,1000])
        if a=='link_blackhole': f['direction']=c(['both','to_rack','to_switch'])
        if a=='kill': f['disk']=c(['keep','old','empty'])
        if a=='clock_skew': f['offset']=c(['24h','-1h','-30s','5s','-200ms','50ms'])
        if a=='impair': f.update(delay=c(['0s','5ms','20ms','50ms','100ms','300ms']),jitter=c(['0s','0s','5ms','20ms']),loss=c([0,0,.01,.02,.05,.2,1]),reorder=c([0,.1,.5]))
        if a=='partition':
            f.update(plane=c(['all','all','control','data']),one_way=r.random()<.3)
            if r.random()<.4: f['from']=draw_target(routers)
        if 'for' in f and r.random()<.3: f.update(repeat=c([2,3,10]),every=c(['200ms','500ms','1s','2s','4s']))
        faults.append(f)
    return f'seed: {seed}\ntopology: {json.dumps(t)}\nload: {json.dumps(l)}\nfaults:\n'+''.join(f'  - {json.dumps(f)}\n' for f in faults)
def run_seed(seed):
    if time.time()>deadline: return 0
    path=f'{directory}/{seed}.yaml';open(path,'w').write(draw_scenario(seed))
    o=subprocess.run([sys.argv[1],'lab','sim',path,'--jobs','1'],capture_output=True,text=True,env=dict(os.environ,GOMAXPROCS='1',GOGC='300'))
    if o.returncode==0: os.remove(path);return 1
    open(path[:-4]+'out','w').write(o.stdout+o.stderr);m=re.search(r'failed: \[(.*)\]',o.stdout);print(seed,m[1] if m else (o.stdout+o.stderr)[-200:].strip(),flush=True);return 1
if __name__=='__main__':
    directory='failures';os.makedirs(directory,exist_ok=True);first=int(sys.argv[2]);deadline=time.time()+int(sys.argv[3])
    with concurrent.futures.ThreadPoolExecutor(16) as e: print('count',sum(e.map(run_seed,range(first,first+5000))))
